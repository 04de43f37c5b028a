package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

// parseColumn decodes FAMILY or FAMILY:QUALIFIER.
func parseColumn(notation *byteNotation, text string) (column client.Column, hasQualifier bool, err error) {
	family, qualifier, hasQualifier := strings.Cut(text, ":")
	column.Family = []byte(family)
	column.Qualifier, err = notation.parseBytes("qualifier", qualifier)
	return column, hasQualifier, err
}

// parseCell decodes FAMILY:QUALIFIER=VALUE.
func parseCell(notation *byteNotation, text string) (client.Column, []byte, error) {
	name, valueText, hasValue := strings.Cut(text, "=")
	if !hasValue || !strings.Contains(name, ":") {
		return client.Column{}, nil, fmt.Errorf("cell %.64q is not FAMILY:QUALIFIER=VALUE", text)
	}
	column, _, columnErr := parseColumn(notation, name)
	value, valueErr := notation.parseBytes("value", valueText)
	return column, value, cmp.Or(columnErr, valueErr)
}

// rangeFlags select a range of keys.
type rangeFlags struct{ start, end, prefix string }

func addRangeFlags(command *cobra.Command) *rangeFlags {
	keys, flags := &rangeFlags{}, command.Flags()
	flags.StringVar(&keys.start, "start", "", "lowest `KEY`, inclusive")
	flags.StringVar(&keys.end, "end", "", "highest `KEY`, exclusive")
	flags.StringVar(&keys.prefix, "prefix", "", "only keys that begin with `PREFIX`")
	return keys
}

// parseRange returns the keys that satisfy all three flags.
func (f *rangeFlags) parseRange(notation *byteNotation) (client.Range, error) {
	start, startErr := notation.parseBytes("--start", f.start)
	end, endErr := notation.parseBytes("--end", f.end)
	prefix, prefixErr := notation.parseBytes("--prefix", f.prefix)
	if err := cmp.Or(startErr, endErr, prefixErr); err != nil {
		return client.Range{}, err
	}
	if len(end) > 0 && string(start) > string(end) {
		return client.Range{}, fmt.Errorf("--start %q is above --end %q; --start is the lower bound in either direction", f.start, f.end)
	}
	return client.Range{Start: start, End: end}.Intersect(client.NewPrefixRange(prefix)), nil
}

// selectionFlags select the cells that a read returns.
type selectionFlags struct {
	columns      []string
	since, until time.Time
	maxVersions  uint32
	keysOnly     bool
}

func addSelectionFlags(command *cobra.Command) *selectionFlags {
	cells, flags := &selectionFlags{}, command.Flags()
	formats := []string{time.RFC3339Nano, time.DateOnly}
	flags.StringArrayVar(&cells.columns, "column", nil, "only `FAMILY[:QUALIFIER]`; repeatable")
	flags.TimeVar(&cells.since, "since", time.Time{}, formats, "only versions at or after `TIME` (RFC 3339, or a date in UTC)")
	flags.TimeVar(&cells.until, "until", time.Time{}, formats, "only versions before `TIME`")
	flags.Uint32Var(&cells.maxVersions, "versions", 0, "only the newest `N` versions of each column (default all)")
	flags.BoolVar(&cells.keysOnly, "keys-only", false, "omit the cells")
	return cells
}

func (f *selectionFlags) parseSelection(notation *byteNotation) (*client.Selection, error) {
	selection := &client.Selection{MaxVersions: f.maxVersions, KeysOnly: f.keysOnly}
	if !f.since.IsZero() {
		selection.TimeRange.Start = max(f.since.UnixMicro(), 0)
	}
	if !f.until.IsZero() {
		selection.TimeRange.End = f.until.UnixMicro()
		if selection.TimeRange.End <= selection.TimeRange.Start {
			return nil, fmt.Errorf("--until %s is not after --since and the Unix epoch", f.until.Format(time.RFC3339))
		}
	}
	for _, text := range f.columns {
		column, hasQualifier, err := parseColumn(notation, text)
		switch {
		case err != nil:
			return nil, err
		case hasQualifier:
			selection.Columns = append(selection.Columns, column)
		default:
			selection.Families = append(selection.Families, column.Family)
		}
	}
	return selection, nil
}
