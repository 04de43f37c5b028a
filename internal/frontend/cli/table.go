package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func newTableCommand() *cobra.Command {
	grant := &cobra.Command{Use: "grant TABLE CLIENT none|read|write|admin", Short: "Set a client's right on a table", Args: requireArguments(3, 3)}
	return newCommandGroup("table", "Create, list, alter and drop tables",
		newTableCreateCommand(),
		newTableListCommand(),
		newTableAlterCommand(),
		newTableSchemaCommand(),
		newTableDropCommand(),
		newTableUndropCommand(),
		newTablePromoteCommand(),
		newClientCommand(grant, client.DefaultTimeout, func(run *invocation, arguments []string) error {
			return run.client.Table(arguments[0]).Grant(run.ctx, arguments[1], client.Right(arguments[2]))
		}),
	)
}

// familyFlags name families and set their limits.
type familyFlags struct {
	names       []string
	maxVersions int
	minVersions int
	ttl         time.Duration
	aggregator  string
}

func addFamilyFlags(command *cobra.Command) *familyFlags {
	families, flags := &familyFlags{}, command.Flags()
	flags.StringSliceVar(&families.names, "family", nil, "column family `NAME`; repeatable")
	flags.IntVar(&families.maxVersions, "max-versions", 1, "versions kept per column; 0 keeps all")
	flags.Var((*longDuration)(&families.ttl), "ttl", "age at which a version expires, such as 12h, 90d, 6w or 7y; 0 keeps it")
	flags.IntVar(&families.minVersions, "min-versions", 0, "newest versions per column that --ttl does not expire")
	flags.StringVar(&families.aggregator, "aggregator", "", "make new families aggregate families with this `FUNCTION`: sum, min or max")
	return families
}

// checkNewFamily refuses a name that no FAMILY:QUALIFIER argument could address.
func checkNewFamily(family client.Family) error {
	if strings.Contains(family.Name, ":") {
		return fmt.Errorf("--family %.64q contains a colon, which ends the family in FAMILY:QUALIFIER; for an aggregate family, pass --aggregator", family.Name)
	}
	return nil
}

func (f *familyFlags) listFamilies() []client.Family {
	var families []client.Family
	for _, name := range f.names {
		families = append(families, client.Family{Name: name, MaxVersions: f.maxVersions, TTL: f.ttl, MinVersions: f.minVersions, Aggregator: client.Aggregator(f.aggregator)})
	}
	return families
}

// addProtectionFlag returns a function that gives the attributes which the flag sets.
func addProtectionFlag(command *cobra.Command) func() map[string][]byte {
	isProtected := command.Flags().Bool("deletion-protection", false, "refuse to drop or empty the table, to drop a family and to lower its limits, through any API")
	return func() map[string][]byte {
		switch {
		case *isProtected:
			return map[string][]byte{row.ProtectionAttribute: []byte("true")}
		case command.Flags().Changed("deletion-protection"):
			return map[string][]byte{row.ProtectionAttribute: nil}
		default:
			return nil
		}
	}
}

func addChangeRetentionFlag(command *cobra.Command) *time.Duration {
	retention := new(time.Duration)
	command.Flags().Var((*longDuration)(retention), "change-retention", "keep the table's changes this long, such as 3d, for the change feed and restore --at; 0 keeps none")
	return retention
}

func addErasureDeadlineFlag(command *cobra.Command) *time.Duration {
	deadline := new(time.Duration)
	command.Flags().Var((*longDuration)(deadline), "erasure-deadline", "let deleted and expired data stay on the disks this long, such as 90d, to rewrite old files less often; 7d by default and at least")
	return deadline
}

func newTableCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create TABLE --family NAME", Short: "Create a table", Args: requireArguments(1, 1),
		Example: "  regiondb table create readings --family m --ttl 1y --splits-file splits.txt",
	}
	families, notation, getAttributes := addFamilyFlags(command), addNotationFlag(command), addProtectionFlag(command)
	retention, erasureDeadline := addChangeRetentionFlag(command), addErasureDeadlineFlag(command)
	splitsPath := command.Flags().String("splits-file", "", "`FILE` with one split key per line")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) (err error) {
		spec := client.TableSpec{Name: arguments[0], Families: families.listFamilies(), Attributes: getAttributes(), ChangeRetention: *retention, ErasureDeadline: *erasureDeadline}
		if len(spec.Families) == 0 {
			return errors.New("expected at least one --family")
		}
		for _, family := range spec.Families {
			if err := checkNewFamily(family); err != nil {
				return err
			}
		}
		if *splitsPath != "" {
			spec.SplitKeys, err = readSplitKeys(*splitsPath, notation)
			if err != nil {
				return err
			}
		}
		return run.client.CreateTable(run.ctx, spec)
	})
}

// readSplitKeys returns the distinct keys of a file's non-blank lines, sorted.
func readSplitKeys(path string, notation *byteNotation) ([][]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read split keys: %w", err)
	}
	defer file.Close()
	var keys [][]byte
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		key, err := notation.parseBytes("split key", lines.Text())
		err = cmp.Or(err, row.ValidateKey(key))
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		keys = append(keys, key)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("read split keys from %s: %w", path, err)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), nil
}

func newTableAlterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "alter TABLE", Short: "Add, change or drop column families", Args: requireArguments(1, 1),
		Long: "Add, change or drop column families. An existing family keeps each limit that is not given.\n" +
			"Without --family, the limits apply to every family.",
		Example: "  regiondb table alter readings --family m --max-versions 3\n  regiondb table alter readings --drop-family old --yes",
	}
	families, getAttributes := addFamilyFlags(command), addProtectionFlag(command)
	isConfirmed := command.Flags().Bool("yes", false, "drop families and apply limits that remove stored cells without asking")
	dropped := command.Flags().StringSlice("drop-family", nil, "delete the family `NAME` with its cells; repeatable")
	retention, erasureDeadline := addChangeRetentionFlag(command), addErasureDeadlineFlag(command)
	command.MarkFlagsOneRequired("change-retention", "erasure-deadline", "family", "drop-family", "max-versions", "min-versions", "ttl", "deletion-protection")
	buildChange := func(run *invocation, table *client.Table, info client.TableInfo) (client.TableChange, error) {
		families := *families // The change may be built again, for other families.
		hasMaxVersions, hasTTL := command.Flags().Changed("max-versions"), command.Flags().Changed("ttl")
		hasMinVersions := command.Flags().Changed("min-versions")
		existing := map[string]client.Family{}
		isProtected := len(info.Attributes[row.ProtectionAttribute]) > 0
		var consequences []string
		for _, family := range info.Families {
			if !slices.Contains(*dropped, family.Name) {
				existing[family.Name] = family
			} else if !*isConfirmed && !isProtected { // The coordinator refuses the latter.
				consequences = append(consequences, describeDroppedCells(run.ctx, table, family.Name))
			}
		}
		if len(families.names) == 0 && (hasMaxVersions || hasMinVersions || hasTTL) {
			families.names = slices.Sorted(maps.Keys(existing))
		}
		if len(families.names) == 0 && families.aggregator != "" {
			return client.TableChange{}, errors.New("--aggregator needs a --family")
		}
		change := client.TableChange{DropFamilies: *dropped, SetAttributes: getAttributes()}
		if command.Flags().Changed("change-retention") {
			change.ChangeRetention = retention
		}
		if command.Flags().Changed("erasure-deadline") {
			change.ErasureDeadline = erasureDeadline
		}
		for _, family := range families.listFamilies() {
			old, found := existing[family.Name]
			if err := checkNewFamily(family); err != nil && !found {
				return change, err
			}
			if found && !hasMaxVersions {
				family.MaxVersions = old.MaxVersions
			}
			if found && !hasMinVersions {
				family.MinVersions = old.MinVersions
			}
			if found && !hasTTL {
				family.TTL = old.TTL
			}
			if found && !*isConfirmed {
				consequences = append(consequences, describeRemovedCells(run.ctx, run.client, table, old, family))
			}
			change.SetFamilies = append(change.SetFamilies, family)
		}
		for _, consequence := range slices.DeleteFunc(consequences, func(text string) bool { return text == "" }) {
			if err := confirmChange(command, consequence); err != nil {
				return change, err
			}
		}
		return change, nil
	}
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		table := run.client.Table(arguments[0])
		return table.AlterAtomically(run.ctx, func(info client.TableInfo) (client.TableChange, error) { return buildChange(run, table, info) })
	})
}

type jsonTable struct {
	Name                   string                  `json:"name"`
	Families               []jsonFamily            `json:"families"`
	Grants                 map[string]client.Right `json:"grants"`
	IsRestoreIncomplete    bool                    `json:"restore_incomplete,omitempty"`
	IsProtected            bool                    `json:"deletion_protection,omitempty"`
	ChangeRetentionSeconds float64                 `json:"change_retention_seconds,omitempty"`
	ErasureDeadlineSeconds float64                 `json:"erasure_deadline_seconds,omitempty"`
	IsFollower             bool                    `json:"read_only_copy,omitempty"`
}

type jsonFamily struct {
	Name        string  `json:"name"`
	MaxVersions int     `json:"max_versions"`
	TTLSeconds  float64 `json:"ttl_seconds"`
	MinVersions int     `json:"min_versions,omitempty"`
	Aggregator  string  `json:"aggregator,omitempty"`
}

func encodeFamilies(families []client.Family) []jsonFamily {
	encoded := []jsonFamily{}
	for _, family := range families {
		encoded = append(encoded, jsonFamily{family.Name, family.MaxVersions, family.TTL.Seconds(), family.MinVersions, string(family.Aggregator)})
	}
	return encoded
}

func describeFamily(family client.Family) string {
	maxVersions, ttl := "all", "none"
	if family.MaxVersions > 0 {
		maxVersions = strconv.Itoa(family.MaxVersions)
	}
	if family.TTL > 0 {
		ttl = formatLongDuration(family.TTL)
	}
	if family.MinVersions > 0 {
		ttl += ", min versions: " + strconv.Itoa(family.MinVersions)
	}
	if family.Aggregator != client.AggregatorNone {
		ttl += ", aggregator: " + string(family.Aggregator)
	}
	return fmt.Sprintf("%s (versions: %s, ttl: %s)", escapeText(family.Name), maxVersions, ttl)
}

func newTableListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tables and their families", Args: requireArguments(0, 0)}
	isJSON := addJSONFlag(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, _ []string) error {
		tables, err := run.client.ListTables(run.ctx)
		if err != nil {
			return err
		}
		encoded := []jsonTable{}
		var rows [][]any
		for _, table := range tables {
			var descriptions, grants []string
			for _, family := range table.Families {
				descriptions = append(descriptions, describeFamily(family))
			}
			for _, name := range slices.Sorted(maps.Keys(table.Grants)) {
				grants = append(grants, name+"="+string(table.Grants[name]))
			}
			isProtected := len(table.Attributes[row.ProtectionAttribute]) > 0
			encoded = append(encoded, jsonTable{
				table.Name, encodeFamilies(table.Families), table.Grants, backup.IsRestoreIncomplete(table), isProtected, table.ChangeRetention.Seconds(), table.ErasureDeadline.Seconds(), table.IsFollower,
			})
			label := table.Name
			if isProtected {
				label += " (deletion protection)"
			}
			if table.ChangeRetention > 0 {
				label += fmt.Sprintf(" (change retention: %s)", formatLongDuration(table.ChangeRetention))
			}
			if table.ErasureDeadline > 0 {
				label += fmt.Sprintf(" (erasure deadline: %s)", formatLongDuration(table.ErasureDeadline))
			}
			if table.IsFollower {
				label += " (read-only copy)"
			}
			if backup.IsRestoreIncomplete(table) {
				label += " (incomplete restore)"
			}
			rows = append(rows, []any{label, strings.Join(descriptions, ", "), strings.Join(grants, ", ")})
		}
		if *isJSON {
			return run.printJSON(encoded)
		}
		run.printTable("TABLE\tFAMILIES\tGRANTS", rows)
		return nil
	})
}
