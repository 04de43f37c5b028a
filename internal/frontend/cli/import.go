package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

// standardStream as a FILE argument is standard input or output.
const standardStream = "-"

func addImportFlags(command *cobra.Command) *bulk.ImportOptions {
	options, flags := &bulk.ImportOptions{}, command.Flags()
	flags.StringVar(&options.KeyTemplate, "key", "", "`TEMPLATE` of the row key (default that of the schema, or the column key, row_key or id)")
	flags.StringVar(&options.Family, "family", "", "`FAMILY` of the columns not named FAMILY:QUALIFIER (default the table's only one)")
	flags.BoolVar(&options.AllowsOtherColumns, "allow-other-columns", false, "store columns that the schema lacks as cells, although a column of the schema has no input")
	flags.Var(&options.Format, "format", "format of the input (default by file name, else by content)")
	flags.StringSliceVar(&options.ColumnNames, "columns", nil, "column `NAMES` of a CSV file that has no header")
	flags.StringVar(&options.Delimiter, "delimiter", "", "`CHARACTER` between CSV fields: a comma, a semicolon, | or tab (default detected)")
	flags.StringVar(&options.Quoting, "quoting", "", "`STYLE` of quotation marks: csv, or none if they are data (default csv, unless they join lines of TSV)")
	flags.IntVar(&options.HeaderLine, "header-line", 0, "line `NUMBER` of the header in each CSV file (default detected)")
	flags.BoolVar(&options.HasSingleHeader, "single-header", false, "read every CSV line below the header as a row, even if it resembles a header")
	flags.BoolVar(&options.AllowsShortLines, "allow-short-lines", false, "read the fields that a CSV line lacks at its end as empty")
	flags.BoolVar(&options.ShouldGenerateNames, "generate-names", false, "import CSV columns with an empty or repeated name, as column_4 or kwh_2")
	flags.StringVar(&options.OnTotals, "on-totals", bulk.PolicyError, "`POLICY` for a line that begins with a word such as Total: error, skip or import")
	flags.StringVar(&options.OnHiddenFile, "on-hidden-file", bulk.PolicyError, "`POLICY` for names in a directory or archive that begin with . or _: error, skip or import")
	flags.StringVar(&options.Encoding, "encoding", "", "`NAME` of the text encoding, such as windows-1252 (default UTF-8)")
	flags.StringVar(&options.ZipNameEncoding, "zip-name-encoding", "", "`NAME` of the encoding of file names in a zip archive, such as cp850 or shift_jis")
	flags.StringVar(&options.TimeZone, "time-zone", "", "`ZONE` of times without an offset, such as Europe/Berlin, UTC or UTC-5")
	flags.BoolVar(&options.ShouldForceTimeZone, "force-time-zone", false, "apply --time-zone also to a column whose name says UTC or has another offset")
	flags.StringVar(&options.AmbiguousTime, "ambiguous-time", "", "`CHOICE` for a repeated local time that the order of lines does not decide: earlier or later")
	flags.BoolVar(&options.IsIntervalEnd, "interval-end", false, "local times are the ends of intervals, and may have the UTC offset of their interval")
	flags.StringVar(&options.DateOrder, "date-order", "", "`ORDER` of dates such as 01/02/2024: dmy or mdy")
	flags.StringVar(&options.TimeFormat, "time-format", "", "`FORMAT` of times: unix, unixms or a strptime pattern such as %Y%m%d%H (default detected)")
	flags.StringVar(&options.Timestamp, "timestamp", "", "`TIME` of the cells, so that importing again keeps later writes (default the server's time)")
	flags.StringVar(&options.TimestampColumn, "timestamp-column", "", "`COLUMN`, or DAY+CLOCK, with the time of each line's cells")
	flags.StringArrayVar(&options.NullTexts, "null", nil, "`TEXT` that stands for a missing value and writes no cell; repeatable")
	flags.StringVar(&options.OnDuplicate, "on-duplicate", bulk.OnDuplicateError, "`POLICY` for lines that give one cell different values: error or last")
	flags.BoolVar(&options.AcceptsExpiredCells, "accept-expired-cells", false, "import although the family's TTL hides some cells at once")
	flags.BoolVar(&options.AcceptsDroppedVersions, "accept-dropped-versions", false, "import although a column has more timestamps than its family keeps")
	flags.BoolVar(&options.HasDecimalComma, "decimal-comma", false, "store CSV values such as 1.234,5 as 1234.5")
	flags.BoolVar(&options.ShouldTrimQuoted, "trim-quoted", false, "remove the spaces around CSV values also inside quotes")
	flags.BoolVar(&options.ShouldIgnoreParquetMismatch, "ignore-parquet-mismatch", false, "import Parquet values that contradict the statistics or legacy types of their file")
	flags.BoolVar(&options.ShouldSkipBadLines, "skip-bad-lines", false, "report each bad line and continue; the exit status is still 1")
	flags.BoolVar(&options.IsBulk, "bulk", false, "ingest the sorted rows as files, splitting regions as needed; an interrupted run resumes")
	flags.StringVar(&options.CheckpointDirectory, "checkpoint-dir", "", "`DIRECTORY` that records the progress of --bulk (default regiondb in the user's cache directory)")
	flags.BoolVar(&options.ShouldKeepDeletions, "keep-deletions", false, "resume --bulk although rows of the interrupted run are gone, and do not write them again")
	flags.BoolVar(&options.ShouldOverwriteRemaining, "overwrite-remaining", false, "resume --bulk although that may undo later deletions or writes of the remaining rows")
	flags.BoolVar(&options.ShouldStartOver, "start-over", false, "write all rows of an interrupted --bulk again, also over later writes and deletions")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check the input and write nothing")
	allowEmptyValues(command, "null", "columns")
	return options
}

// listSources returns sources that add the bytes read to readBytes, and their total size if known.
func listSources(command *cobra.Command, paths []string, options *bulk.ImportOptions, readBytes *atomic.Int64) (sources []bulk.Source, totalBytes int64, _ error) {
	if err := checkPathsAreLocal(paths...); err != nil {
		return nil, 0, err
	}
	for _, path := range paths {
		if path == standardStream {
			sources = append(sources, bulk.Source{Name: "standard input", Open: func() (io.ReadCloser, error) {
				return &countingReader{io.NopCloser(command.InOrStdin()), readBytes}, nil
			}})
			continue
		}
		files, sizeBytes, err := bulk.ListSources(path, options)
		if err != nil {
			return nil, 0, err
		}
		totalBytes += sizeBytes
		for _, source := range files {
			openFile := source.Open
			source.Open = func() (io.ReadCloser, error) {
				file, err := openFile()
				return &countingReader{file, readBytes}, err
			}
			sources = append(sources, source)
		}
	}
	return sources, totalBytes, nil
}

// listActiveServers returns the servers with the fewest regions first, or none if the
// caller may not read the cluster's status.
func listActiveServers(run *invocation) (names []string) {
	status, _ := run.client.GetStatus(run.ctx)
	slices.SortFunc(status.Servers, func(a, b client.ServerStatus) int { return cmp.Compare(a.RegionCount, b.RegionCount) })
	for _, server := range status.Servers {
		if server.Live && server.State == "active" {
			names = append(names, server.Name)
		}
	}
	return names
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import TABLE FILE...", Short: "Write the rows of CSV, JSON Lines or Parquet files", Args: requireArguments(2, -1),
		Long: `Write the rows of CSV, JSON Lines or Parquet files, which may be gzip, zstd or zip.
FILE - is standard input. A directory is a data set, with columns in names such as meter=42.
Each column outside the key becomes a cell. All input is checked
before the first write, with temporary files in $TMPDIR. For millions of rows, pass --bulk.

The --key template is text with placeholders:
  {COLUMN}         the value as written
  {COLUMN:10}      an integer, padded with zeros to that many digits
  {COLUMN:unix}    a date and time as 10 digits of Unix seconds; unixms gives milliseconds
  {DAY+TIME:unix}  the same, from two columns
  {"hh:mm"}        a column whose name has {, }, : or +`,
		Example: "  regiondb import readings march.csv --key '{meter_id:10}#{time:unix}' --time-zone Europe/Berlin\n  regiondb export readings | regiondb import copy -",
	}
	options := addImportFlags(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		var readBytes, totalBytes atomic.Int64
		options.ReportWarning = func(message string) { command.PrintErrln("warning: " + message) }
		sources, byteCount, err := listSources(command, arguments[1:], options, &readBytes)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w; expected: %s", err, command.UseLine())
		} else if err != nil {
			return err
		}
		totalBytes.Store(byteCount)
		cacheDirectory, _ := os.UserCacheDir() // Without one, it is the working directory.
		options.CheckpointDirectory = cmp.Or(options.CheckpointDirectory, filepath.Join(cacheDirectory, "regiondb"))
		if options.IsBulk {
			options.ServerNames = listActiveServers(run)
		}
		display := startProgressDisplay(command.ErrOrStderr(), "checking", &readBytes, &totalBytes, progressbar.OptionShowBytes(true))
		options.ReportWarning = func(message string) { display.printMessage("warning: " + message) }
		options.ReportWriteStart = func(progress *bulk.Progress) {
			display.stopDisplay()
			startTime := display.startTime
			display = startRowDisplay(command, "importing", progress)
			display.startTime = startTime
		}
		result, err := bulk.Import(run.ctx, run.client.Table(arguments[0]), sources, *options)
		display.stopDisplay()
		if errors.Is(err, client.ErrTableNotFound) {
			return fmt.Errorf("%w; create it with: regiondb table create %s --family NAME", err, arguments[0])
		} else if err != nil {
			return fmt.Errorf("import %w", err)
		}
		summary := "imported "
		if options.IsDryRun {
			summary = "checked "
		}
		summary += display.describeRate(result.RowCount)
		if result.LineCount != result.RowCount {
			summary += " from " + english.Plural(int(result.LineCount), "line", "")
		}
		if result.EmptyLineCount > 0 {
			summary += "; skipped " + english.Plural(int(result.EmptyLineCount), "line", "") + " without a value"
		}
		if result.ResumedRowCount > 0 {
			summary += fmt.Sprintf("; an interrupted run had written %d of them", result.ResumedRowCount)
		}
		if result.ExpiredCellCount > 0 {
			summary += "; " + english.Plural(int(result.ExpiredCellCount), "cell is", "cells are") + " already expired under the table's TTL"
		}
		if result.DroppedVersionCount > 0 {
			summary += "; " + english.Plural(int(result.DroppedVersionCount), "cell exceeds", "cells exceed") + " the table's version limit"
		}
		if result.RowCount > 0 {
			summary += fmt.Sprintf("; the first key is %.64q", result.FirstKey)
		}
		if result.SkippedCount > 0 {
			return fmt.Errorf("%s; bad lines skipped: %d", summary, result.SkippedCount)
		}
		display.printMessage(summary)
		return nil
	})
}
