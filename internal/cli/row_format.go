package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

// rowFormat prints rows as text or as JSON lines.
type rowFormat struct {
	*byteNotation
	isJSON *bool
}

func addRowFormatFlags(command *cobra.Command) rowFormat {
	return rowFormat{addNotationFlag(command), addJSONFlag(command)}
}

type jsonRow struct {
	Key   []byte     `json:"key"`
	Cells []jsonCell `json:"cells"`
}

type jsonCell struct {
	Family    string `json:"family"`
	Qualifier []byte `json:"qualifier"`
	Timestamp int64  `json:"timestamp"`
	Value     []byte `json:"value"`
}

func (f rowFormat) printRow(output printer, row client.Row) error {
	if !row.Exists() {
		return nil
	}
	if *f.isJSON {
		// Nil slices would be encoded as null.
		encoded := jsonRow{row.Key, []jsonCell{}}
		for _, cell := range row.Cells {
			encoded.Cells = append(encoded.Cells,
				jsonCell{string(cell.Family), append([]byte{}, cell.Qualifier...), cell.Timestamp, append([]byte{}, cell.Value...)})
		}
		return output.printJSON(encoded)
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
