package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

// standardStream as a FILE argument is standard input or output.
const standardStream = "-"

func addImportFlags(command *cobra.Command) *bulk.ImportOptions {
	options, flags := &bulk.ImportOptions{}, command.Flags()
	flags.StringVar(&options.KeyTemplate, "key", "", "`TEMPLATE` of the row key (default the column key, row_key or id, else the first)")
	flags.StringVar(&options.Family, "family", "", "`FAMILY` of the columns not named FAMILY:QUALIFIER (default the table's only one)")
	flags.Var(&options.Format, "format", "format of the input (default by file name, else by content)")
	flags.StringSliceVar(&options.ColumnNames, "columns", nil, "column `NAMES` of a CSV file that has no header")
	flags.StringVar(&options.Encoding, "encoding", "", "`NAME` of the text encoding, such as windows-1252 (default UTF-8)")
	flags.StringVar(&options.TimeZone, "time-zone", "UTC", "`ZONE` of times without an offset, such as Europe/Berlin")
	flags.StringVar(&options.DateOrder, "date-order", "", "`ORDER` of dates such as 01/02/2024: dmy or mdy")
	flags.BoolVar(&options.HasDecimalComma, "decimal-comma", false, "store CSV values such as 1.234,5 as 1234.5")
	flags.BoolVar(&options.ShouldSkipBadLines, "skip-bad-lines", false, "report each bad line and continue; the exit status is still 1")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check the input and write nothing")
	return options
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import TABLE FILE", Short: "Write the rows of a CSV or JSON Lines file", Args: requireArguments(2, 2),
		Long: `Write the rows of a CSV or JSON Lines file, which may be gzipped. FILE - is standard input.
Each column outside the key becomes a cell. If a key repeats, its last line wins.

The --key template is text with placeholders:
  {COLUMN}         the value as written
  {COLUMN:10}      an integer, padded with zeros to that many digits
  {COLUMN:unix}    a date and time as 10 digits of Unix seconds; unixms gives milliseconds
  {DAY+TIME:unix}  the same, from two columns`,
		Example: "  regiondb import readings march.csv --key '{meter_id:10}#{time:unix}'\n  regiondb export readings | regiondb import copy -",
	}
	options := addImportFlags(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		name, input := "standard input", &countingReader{source: command.InOrStdin()}
		var totalBytes atomic.Int64
		if arguments[1] != standardStream {
			file, err := os.Open(arguments[1])
			if err != nil {
				return err
			}
			defer file.Close()
			if info, err := file.Stat(); err == nil {
				totalBytes.Store(info.Size())
			}
			format, _ := bulk.ParseFileName(file.Name())
			name, input.source, options.Format = file.Name(), file, cmp.Or(options.Format, format)
		}
		display := startProgressDisplay(command.ErrOrStderr(), "importing", &input.count, &totalBytes, progressbar.OptionShowBytes(true))
		options.ReportWarning = func(message string) { display.printMessage("warning: " + message) }
		result, err := bulk.Import(run.ctx, run.client.Table(arguments[0]), input, *options)
		display.stopDisplay()
		if errors.Is(err, client.ErrTableNotFound) {
			return fmt.Errorf("%w; create it with: regiondb table create %s --family NAME", err, arguments[0])
		} else if err != nil {
			return fmt.Errorf("import %s: %w", name, err)
		}
		summary := "imported "
		if options.IsDryRun {
			summary = "checked "
		}
		if summary += display.describeRate(result.RowCount); result.RowCount > 0 {
			summary += fmt.Sprintf("; the first key is %.64q", result.FirstKey)
		}
		if result.SkippedCount > 0 {
			return fmt.Errorf("%s; bad lines skipped: %d", summary, result.SkippedCount)
		}
		display.printMessage(summary)
		return nil
	})
}
