package cli

import (
	"cmp"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

// maxTableGroupCount bounds the groups that are held in memory to align their columns.
const maxTableGroupCount = 10_000

func newCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "count TABLE", Short: "Count the rows of a key range on the servers", Args: requireArguments(1, 1),
		Example: "  regiondb count readings --prefix '0000000042#'",
	}
	notation, isJSON, bounds, keyTimes := addNotationFlag(command), addJSONFlag(command), addRangeFlags(command), addKeyTimeFlags(command)
	allowEmptyValues(command, "start", "end", "prefix")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		keys, rangeErr := bounds.parseRange(notation)
		times, timesErr := keyTimes.parseTimes("")
		if err := cmp.Or(rangeErr, timesErr); err != nil {
			return err
		}
		rowCount, err := run.client.Table(arguments[0]).CountKeyTimes(run.ctx, keys, times)
		if err != nil {
			return err
		}
		if *isJSON {
			return run.printJSON(map[string]int64{"row_count": rowCount})
		}
		run.printLine("%d", rowCount)
		return nil
	})
}

func newAggregateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "aggregate TABLE --column FAMILY:QUALIFIER", Args: requireArguments(1, 1),
		Short:   "Compute the count, sum, minimum and maximum of a column on the servers",
		Example: "  regiondb aggregate readings --column m:kwh --group-by-prefix 10 --csv",
	}
	notation, isJSON, bounds, keyTimes := addNotationFlag(command), addJSONFlag(command), addRangeFlags(command), addKeyTimeFlags(command)
	allowEmptyValues(command, "start", "end", "prefix")
	var options client.AggregateOptions
	flags := command.Flags()
	columnNames := flags.StringArray("column", nil, "the column `FAMILY:QUALIFIER`, or its name in the schema; rows without it are omitted")
	flags.IntVar(&options.GroupPrefixLength, "group-by-prefix", 0, "group the rows by the first `LENGTH` bytes of their keys (default one group)")
	flags.StringVar(&options.GroupPeriod, "group-by-time", "", "also group by the `PERIOD` of the schema's key time, or of the Unix time after the prefix: hour, day or month")
	flags.StringVar(&options.TimeZone, "time-zone", "", "`ZONE` of the periods and of the dates of --key-since and --key-until, such as Europe/Berlin or UTC+1 (default UTC)")
	flags.BoolVar(&options.IntervalEnd, "interval-end", false, "each time is the end of an interval, so midnight counts in the day before it, also for the dates of --key-since and --key-until")
	flags.BoolVar(&options.Int64, "int64", false, "values are 8-byte big-endian integers (default decimal text)")
	isCSV := flags.Bool("csv", false, "print CSV")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		if len(*columnNames) != 1 {
			return fmt.Errorf("got %d columns, expected one --column FAMILY:QUALIFIER", len(*columnNames))
		}
		keys, rangeErr := bounds.parseRange(notation)
		keyTimes.isIntervalEnd = options.IntervalEnd
		times, timesErr := keyTimes.parseTimes(options.TimeZone)
		if err := cmp.Or(rangeErr, timesErr); err != nil {
			return err
		}
		table := run.client.Table(arguments[0])
		options.KeyTimes = times
		separator, hasKeyTime, err := completeAggregateOptions(run.ctx, table, notation, (*columnNames)[0], &options)
		if err == nil && options.GroupPeriod != "" && !hasKeyTime && !flags.Changed("group-by-prefix") {
			options.GroupPrefixLength, err = findPrefixBeforeTime(run.ctx, table, keys, client.Column{Family: []byte(options.Family), Qualifier: []byte(options.Qualifier)})
		}
		if err != nil {
			return err
		}
		groups := trimSeparators(table.Aggregate(run.ctx, keys, options), options.GroupPrefixLength, separator)
		switch {
		case *isJSON:
			return printGroupsAsJSON(run.printer, groups)
		case *isCSV:
			return printGroupsAsCSV(run.printer, notation, groups, options.GroupPeriod != "")
		default:
			return printGroupsAsTable(run.printer, notation, groups, options.GroupPeriod != "")
		}
	})
}

func printGroupsAsJSON(output printer, groups iter.Seq2[client.Group, error]) error {
	for group, err := range groups {
		if err != nil {
			return err
		}
		if err := output.printJSON(group); err != nil {
			return err
		}
	}
	return nil
}

// addStartTime inserts the column of a period's start after that of the group.
func addStartTime[Field any](fields []Field, hasPeriod bool, startTime Field) []Field {
	if hasPeriod {
		return slices.Insert(fields, 1, startTime)
	}
	return fields
}

func printGroupsAsCSV(output printer, notation *byteNotation, groups iter.Seq2[client.Group, error], hasPeriod bool) error {
	writer := csv.NewWriter(output.output)
	defer writer.Flush()
	if err := writer.Write(addStartTime([]string{"group", "count", "sum", "min", "max"}, hasPeriod, "start_time")); err != nil {
		return err
	}
	for group, err := range groups {
		if err != nil {
			return err
		}
		prefix := hex.EncodeToString(group.Prefix)
		if !notation.isHex && prefix != "" {
			prefix = bulk.EscapeField(string(group.Prefix))
		}
		fields := []string{prefix, strconv.FormatInt(group.Count, 10), group.Sum, group.Min, group.Max}
		if err := writer.Write(addStartTime(fields, hasPeriod, group.StartTime.Format(time.RFC3339))); err != nil {
			return err
		}
	}
	return nil
}

func printGroupsAsTable(output printer, notation *byteNotation, groups iter.Seq2[client.Group, error], hasPeriod bool) error {
	header := strings.Join(addStartTime([]string{"GROUP", "COUNT", "SUM", "MIN", "MAX"}, hasPeriod, "START"), "\t")
	var rows [][]any
	for group, err := range groups {
		if err != nil {
			if len(rows) > 0 {
				output.printTable(header, rows)
			}
			return err
		}
		if len(rows) == maxTableGroupCount {
			output.printTable(header, rows)
			rows = rows[:0]
		}
		fields := []any{notation.formatBytes(group.Prefix), group.Count, group.Sum, group.Min, group.Max}
		rows = append(rows, addStartTime[any](fields, hasPeriod, group.StartTime.Format(time.RFC3339)))
	}
	output.printTable(header, rows)
	return nil
}
