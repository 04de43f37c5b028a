package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

var (
	// laterTimePattern captures a Unix time since 2001 that follows another number of ten digits or more.
	laterTimePattern = regexp.MustCompile(`(?s)^\D*\d{10}.*?\D([1-9]\d{9}(?:\d{3}){0,3})(?:\D|$)`)
	// paddedIDPattern matches the key before such a time if it has one number, which as a time would be before 1974.
	paddedIDPattern  = regexp.MustCompile(`^\D*00\d+\D$`)
	separatorPattern = regexp.MustCompile(`[[:punct:] ]`)
)

// completeAggregateOptions sets the column, and what the table's schema says of it and of the key.
// It returns the separator before the key's time, if the schema gives the periods.
func completeAggregateOptions(ctx context.Context, table *client.Table, notation *byteNotation, name string, options *client.AggregateOptions) (separator string, hasKeyTime bool, _ error) {
	column, hasQualifier, err := parseColumn(notation, name)
	info, describeErr := table.DescribeLastKnown(ctx)
	if describeErr != nil && !errors.Is(describeErr, client.ErrTableNotFound) { // The aggregate reports a missing table or right.
		return "", false, describeErr
	}
	tableSchema, _ := schema.Decode(info.Attributes[schema.Attribute])
	if tableSchema != nil {
		index := slices.IndexFunc(tableSchema.Columns, func(typed schema.Column) bool {
			return typed.KeyIndex < 0 && (typed.Name == name || hasQualifier && typed.Cell.Compare(row.Column(column)) == 0)
		})
		if index >= 0 {
			typed := &tableSchema.Columns[index]
			if typed.IsBinary && typed.Type == schema.TypeDouble {
				return "", false, fmt.Errorf("column %q is a binary double, which has no exact sum; use `regiondb sql`", typed.Name)
			}
			column, hasQualifier, err, options.Int64 = client.Column(typed.Cell), true, nil, options.Int64 || typed.IsBinary
			options.UsesSchema = true
		}
		if timeColumn := tableSchema.FindKeyTime(); timeColumn >= 0 && options.GroupPeriod != "" {
			if options.UsesSchema, hasKeyTime = true, true; tableSchema.Columns[timeColumn].KeyIndex > 0 {
				separator = tableSchema.KeyParts[tableSchema.Columns[timeColumn].KeyIndex-1].Separator
			}
		}
	}
	if !hasQualifier {
		err = cmp.Or(err, fmt.Errorf("--column %.64q is not FAMILY:QUALIFIER, nor a cell of the table's schema", name))
	}
	if options.GroupPeriod == "" && !options.KeyTimes.IsUnbounded() {
		options.TimeZone = "" // It was that of the dates.
	}
	options.Family, options.Qualifier = string(column.Family), string(column.Qualifier)
	return separator, hasKeyTime, err
}

// findPrefixBeforeTime returns the default of --group-by-prefix under --group-by-time. It refuses a range
// whose first key has two numbers that may each be the time, as a meter id of ten digits and a time are.
func findPrefixBeforeTime(ctx context.Context, table *client.Table, keys client.Range, column client.Column) (prefixLength int, _ error) {
	options := client.ScanOptions{Limit: 1, Selection: &client.Selection{Columns: []client.Column{column}, KeysOnly: true}}
	for first, err := range table.Scan(ctx, keys, options) {
		if err != nil {
			return 0, err
		}
		match := laterTimePattern.FindSubmatchIndex(first.Key)
		if match != nil && paddedIDPattern.Match(first.Key[:match[2]]) {
			return match[2] - 1, nil
		} else if match != nil {
			return 0, fmt.Errorf("row %.64q has two numbers that may be its Unix time; pass --group-by-prefix %d for %s, or --group-by-prefix 0 for the first",
				first.Key, match[2], first.Key[match[2]:match[3]])
		}
	}
	return 0, nil
}

// trimSeparators removes a separator such as # between a group's prefix and its time, so that the group has the same name as without --group-by-time.
func trimSeparators(groups iter.Seq2[client.Group, error], prefixLength int, schemaSeparator string) iter.Seq2[client.Group, error] {
	return func(yield func(client.Group, error) bool) {
		groups(func(group client.Group, err error) bool {
			if schemaSeparator != "" {
				group.Prefix = bytes.TrimSuffix(group.Prefix, []byte(schemaSeparator))
			} else if prefixLength > 0 && len(group.Prefix) == prefixLength+1 && separatorPattern.Match(group.Prefix[prefixLength:]) {
				group.Prefix = group.Prefix[:prefixLength]
			}
			return yield(group, err)
		})
	}
}
