package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

func newTableSchemaCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "schema TABLE", Short: "Set or print the types of a table's key and columns", Args: requireArguments(1, 1),
		Long: `Set the schema that SQL, import, export and aggregate use, or print it. It changes no stored byte.

--key is a template as for import. --columns lists the key's parts and the cells:
  NAME TYPE [binary] [in FAMILY[:QUALIFIER]]
The types are bigint, numeric, double precision, boolean, text, bytea and timestamptz. A cell is text,
or with binary the 8 big-endian bytes of a bigint, a double or a time in Unix microseconds.`,
		Example: "  regiondb table schema readings --key '{meter_id:10}#{time:unix}' --columns 'meter_id bigint, time timestamptz, kwh numeric, quality text'",
	}
	var definition client.TableSchema
	flags, isJSON := command.Flags(), addJSONFlag(command)
	flags.StringVar(&definition.Key, "key", "", "`TEMPLATE` of the row key")
	flags.StringVar(&definition.Columns, "columns", "", "`LIST` of names and types, with commas between them")
	flags.StringVar(&definition.Family, "family", "", "`FAMILY` of the cells that name none (default the table's only one)")
	flags.BoolVar(&definition.SkipsOtherKeys, "skip-other-keys", false, "leave out the rows whose keys do not fit, instead of failing")
	shouldRemove := flags.Bool("remove", false, "remove the schema")
	command.MarkFlagsRequiredTogether("key", "columns")
	for _, name := range []string{"key", "family", "skip-other-keys"} {
		command.MarkFlagsMutuallyExclusive("remove", name)
	}
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		table := run.client.Table(arguments[0])
		if *shouldRemove || definition.Key != "" {
			return table.SetSchema(run.ctx, definition)
		}
		info, err := table.Describe(run.ctx)
		stored, hasSchema := info.GetSchema()
		switch {
		case err != nil:
			return err
		case !hasSchema:
			return fmt.Errorf("table %q has no schema; set one with --key and --columns", arguments[0])
		case flags.Changed("family") || flags.Changed("skip-other-keys"):
			if stored.Family = cmp.Or(definition.Family, stored.Family); flags.Changed("skip-other-keys") {
				stored.SkipsOtherKeys = definition.SkipsOtherKeys
			}
			return table.SetSchema(run.ctx, stored)
		case *isJSON:
			return run.printJSON(stored)
		}
		run.printTable("KEY\tCOLUMNS\tFAMILY\tSKIPS OTHER KEYS", [][]any{{stored.Key, stored.Columns, cmp.Or(stored.Family, "-"), strconv.FormatBool(stored.SkipsOtherKeys)}})
		return nil
	})
}

// keyTimeFlags select rows by the time in the key of the table's schema.
type keyTimeFlags struct {
	since, until string
	// isIntervalEnd counts the midnight at which a date begins in the day before.
	isIntervalEnd bool
}

func addKeyTimeFlags(command *cobra.Command) *keyTimeFlags {
	times, flags := &keyTimeFlags{}, command.Flags()
	flags.StringVar(&times.since, "key-since", "", "only rows whose key has a time at or after `TIME` (RFC 3339, or a date in UTC); needs a schema")
	flags.StringVar(&times.until, "key-until", "", "only rows whose key has a time before `TIME`")
	return times
}

// findDayStart returns the first time of a local date, also if a change of the offset skips or repeats its midnight.
func (f *keyTimeFlags) findDayStart(localSeconds int64, location *time.Location) time.Time {
	offset := timezone.FindOffset(localSeconds-86400, location)
	if timezone.FindOffset(localSeconds-offset, location) != offset {
		offset = timezone.FindLocalOffset(localSeconds, location)
	}
	start := time.Unix(localSeconds-offset, 0)
	if f.isIntervalEnd {
		return start.Add(time.Microsecond)
	}
	return start
}

// parseTimes reads a date in zoneName.
func (f *keyTimeFlags) parseTimes(zoneName string) (times client.TimeRange, err error) {
	parseTime := func(flag, text string) int64 {
		parsed, parseErr := time.Parse(time.RFC3339Nano, text)
		if location, zoneErr := timezone.LoadLocation(zoneName); parseErr != nil && zoneErr == nil {
			if parsed, parseErr = time.Parse(time.DateOnly, text); parseErr == nil {
				parsed = f.findDayStart(parsed.Unix(), location)
			}
		}
		if parseErr != nil && text != "" {
			err = fmt.Errorf("--%s is %.64q, expected a date such as 2027-01-08 or a time such as 2027-01-08T00:00:00+01:00", flag, text)
		}
		return max(parsed.Add(time.Microsecond-1).UnixMicro(), 0)
	}
	times.Start, times.End = parseTime("key-since", f.since), parseTime("key-until", f.until)
	if err == nil && f.until != "" && times.End <= times.Start {
		err = fmt.Errorf("--key-until %s is not after --key-since and the Unix epoch", f.until)
	}
	if f.since != "" && times.IsUnbounded() { // That range would also select the keys without a time.
		times.End = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	}
	return times, err
}
