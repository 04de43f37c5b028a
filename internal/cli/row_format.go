package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/bulk"
)

// rowFormat prints rows as text or as JSON lines.
type rowFormat struct {
	*byteNotation
	isJSON *bool
}

func addRowFormatFlags(command *cobra.Command) rowFormat {
	return rowFormat{addNotationFlag(command), addJSONFlag(command)}
}

func (f rowFormat) printRow(output printer, row client.Row) error {
	if !row.Exists() {
		return nil
	}
	if *f.isJSON {
		line, err := bulk.AppendJSONRow(output.output.AvailableBuffer(), row.Key, row.Cells)
		if err == nil {
			_, err = output.output.Write(line)
		}
		return err
	}
	_, err := output.output.WriteString(f.formatBytes(row.Key) + "\n")
	for _, cell := range row.Cells {
		output.printLine("  %s:%s=%s  @%s", escapeText(string(cell.Family)), f.formatBytes(cell.Qualifier), f.formatBytes(cell.Value),
			time.UnixMicro(cell.Timestamp).UTC().Format("2006-01-02T15:04:05.000000Z"))
	}
	return err
}

func (f rowFormat) printExplanation(output printer, explanation client.Explanation) error {
	if *f.isJSON {
		return output.printJSON(map[string]client.Explanation{"explanation": explanation})
	}
	output.printLine("\nregion %d [%s, %s), epoch %d, on %s (%s)", explanation.RegionID, f.formatBytes(explanation.StartKey),
		f.formatBytes(explanation.EndKey), explanation.Epoch, escapeText(explanation.Server), explanation.Address)
	var rows [][]any
	for _, source := range explanation.Sources {
		rows = append(rows, []any{source.Name, source.Outcome})
	}
	output.printTable("SOURCE\tOUTCOME", rows)
	return nil
}
