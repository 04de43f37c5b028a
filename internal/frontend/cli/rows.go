package cli

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "put TABLE ROW FAMILY:QUALIFIER=VALUE...", Short: "Write cells of one row atomically", Args: requireArguments(3, -1),
		Example: "  regiondb put readings 0000000042#status m:state=online m:firmware=2.1",
	}
	notation := addNotationFlag(command)
	timestampText := command.Flags().String("timestamp", "", "version of the cells, in Unix `MICROSECONDS` (default the server's time)")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		key, err := notation.parseBytes("row key", arguments[1])
		if err != nil {
			return err
		}
		timestamp, err := strconv.ParseInt(cmp.Or(*timestampText, "0"), 10, 64) // pflag reads a leading 0 as octal.
		if err != nil {
			return fmt.Errorf("--timestamp is %.64q, expected Unix microseconds in decimal digits", *timestampText)
		}
		mutation := client.NewMutation(key)
		for _, text := range arguments[2:] {
			column, value, err := parseCell(notation, text)
			switch {
			case err != nil:
				return err
			case command.Flags().Changed("timestamp"):
				mutation.SetAt(string(column.Family), string(column.Qualifier), timestamp, value)
			default:
				mutation.Set(string(column.Family), string(column.Qualifier), value)
			}
		}
		_, err = run.client.Table(arguments[0]).Mutate(run.ctx, mutation)
		return err
	})
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get TABLE ROW", Short: "Read one row; an absent row prints nothing", Args: requireArguments(2, 2)}
	format, cells := addRowFormatFlags(command), addSelectionFlags(command)
	shouldExplain := command.Flags().Bool("explain", false, "also print the route and the sources that were merged or skipped")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		key, keyErr := format.parseBytes("row key", arguments[1])
		selection, selectionErr := cells.parseSelection(format.byteNotation)
		if err := cmp.Or(keyErr, selectionErr); err != nil {
			return err
		}
		table := run.client.Table(arguments[0])
		format := format.bindTable(run, arguments[0])
		if !*shouldExplain {
			row, err := table.Get(run.ctx, key, selection)
			if err != nil {
				return err
			}
			return format.printRow(run.printer, row)
		}
		row, explanation, err := table.ExplainGet(run.ctx, key, selection)
		if err != nil {
			return err
		}
		return cmp.Or(format.printRow(run.printer, row), format.printExplanation(run.printer, explanation))
	})
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "scan TABLE", Short: "Read the rows of a key range in order", Args: requireArguments(1, 1),
		Example: "  regiondb scan readings --prefix '0000000042#' --reverse --limit 10\n  regiondb scan system.catalog",
	}
	format, cells, bounds := addRowFormatFlags(command), addSelectionFlags(command), addRangeFlags(command)
	allowEmptyValues(command, "start", "end", "prefix")
	var options client.ScanOptions
	keyTimes := addKeyTimeFlags(command)
	command.Flags().IntVar(&options.Limit, "limit", 0, "at most `N` rows (default all)")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "the same range in descending key order")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		keys, rangeErr := bounds.parseRange(format.byteNotation)
		selection, selectionErr := cells.parseSelection(format.byteNotation)
		times, timesErr := keyTimes.parseTimes("")
		if err := cmp.Or(rangeErr, selectionErr, timesErr); err != nil {
			return err
		}
		options.Selection, options.KeyTimes = selection, times
		table := run.client.Table(arguments[0]).WithRowReuse()
		format := format.bindTable(run, arguments[0])
		for row, err := range table.Scan(run.ctx, keys, options) {
			err = cmp.Or(err, format.printRow(run.printer, row))
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete TABLE ROW [FAMILY[:QUALIFIER]...]", Short: "Delete one row, or some of its families and columns", Args: requireArguments(2, -1),
	}
	notation := addNotationFlag(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		key, err := notation.parseBytes("row key", arguments[1])
		if err != nil {
			return err
		}
		mutation := client.NewMutation(key)
		if len(arguments) == 2 {
			mutation.DeleteRow()
		}
		for _, text := range arguments[2:] {
			column, hasQualifier, err := parseColumn(notation, text)
			switch {
			case err != nil:
				return err
			case hasQualifier:
				mutation.DeleteColumn(string(column.Family), string(column.Qualifier))
			default:
				mutation.DeleteFamily(string(column.Family))
			}
		}
		_, err = run.client.Table(arguments[0]).Mutate(run.ctx, mutation)
		return err
	})
}
