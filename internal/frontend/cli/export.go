package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export TABLE [FILE]", Short: "Write rows as JSON Lines, CSV or Parquet", Args: requireArguments(1, 2),
		Long: "Write rows in key order to FILE or to standard output. JSON Lines keeps every version and timestamp.\n" +
			"With a schema, CSV and Parquet have its typed columns. Without, CSV has the newest values, and Parquet every version.",
		Example: "  regiondb export readings readings.jsonl.gz\n  regiondb export readings meter42.csv --prefix '0000000042#'",
	}
	notation, bounds, cells := addNotationFlag(command), addRangeFlags(command), addSelectionFlags(command)
	allowEmptyValues(command, "start", "end", "prefix")
	options := bulk.ExportOptions{Progress: &bulk.Progress{}}
	command.Flags().Var(&options.Format, "format", "format of the output (default by file name, else jsonl)")
	command.Flags().BoolVar(&options.IsRaw, "raw", false, "write the stored keys and cells although the table has a schema")
	keyTimes := addKeyTimeFlags(command)
	shouldGzip := command.Flags().Bool("gzip", false, "compress the output (default if FILE ends in .gz)")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		keys, rangeErr := bounds.parseRange(notation)
		selection, selectionErr := cells.parseSelection(notation)
		times, timesErr := keyTimes.parseTimes("")
		err := cmp.Or(rangeErr, selectionErr, timesErr)
		if err != nil {
			return err
		}
		path := append(arguments, standardStream)[1]
		options.Keys, options.KeyTimes, options.Selection = keys, times, *selection
		options.ReportWarning = func(message string) { command.PrintErrln("warning: " + message) }
		if *shouldGzip {
			options.Compression = bulk.CompressionGzip
		}
		if err := cmp.Or(checkPathsAreLocal(path), options.ApplyFileName(path)); err != nil {
			return err
		}
		exportRows := func(output io.Writer) error {
			return bulk.Export(run.ctx, run.client.Table(arguments[0]), output, options)
		}
		if path == standardStream && isTerminal(command.OutOrStdout()) {
			return exportRows(run.output)
		}
		display := startRowDisplay(command, "exporting", options.Progress)
		options.ReportWarning = func(message string) { display.printMessage("warning: " + message) }
		if path == standardStream {
			err = cmp.Or(exportRows(run.output), run.output.Flush())
		} else {
			err = replaceFile(path, exportRows)
		}
		display.stopDisplay()
		if err == nil {
			display.printMessage("exported " + display.describeRate(options.Progress.RowCount.Load()))
		}
		return err
	})
}

// resolveLinks follows the symbolic links at path to a name that need not exist. It stops at
// an open file descriptor, to which /dev/stdout leads.
func resolveLinks(path string) (resolved string, isDescriptor bool, _ error) {
	const maxLinkCount = 40
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", false, err
		}
		path = filepath.Join(directory, name)
		isDescriptor = directory == "/dev/fd" || strings.HasPrefix(directory, "/proc/")
		if info, _ := os.Lstat(path); isDescriptor || info == nil || info.Mode()&os.ModeSymlink == 0 {
			return path, isDescriptor, nil
		}
		if path, err = os.Readlink(path); err != nil {
			return "", false, err
		} else if !filepath.IsAbs(path) {
			path = directory + "/" + path // filepath.Join would remove ".." before the links are resolved.
		}
	}
	return "", false, syscall.ELOOP
}

// replaceFile changes a regular file, also behind symbolic links, only if writeContent succeeds.
// It appends to a pipe, a device or an open file descriptor.
func replaceFile(givenPath string, writeContent func(io.Writer) error) error {
	path, isDescriptor, err := resolveLinks(givenPath)
	if err != nil {
		return fmt.Errorf("create %s: %w", givenPath, err)
	}
	if info, err := os.Stat(path); isDescriptor || (err == nil && !info.Mode().IsRegular()) {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return cmp.Or(writeContent(file), file.Close())
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := writeContent(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
