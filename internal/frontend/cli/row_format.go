package cli

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// appendMicroseconds appends a time such as 2006-01-02T15:04:05.000000Z. Package time has a fast path
// only for the layouts of RFC 3339, which omit trailing zeros.
func appendMicroseconds(text []byte, unixMicroseconds int64) []byte {
	instant := time.UnixMicro(unixMicroseconds).UTC()
	text = instant.AppendFormat(text, time.RFC3339)
	pointIndex := len(text) - len("Z")
	text = strconv.AppendInt(text[:pointIndex], int64(1e6+instant.Nanosecond()/1e3), 10)
	text[pointIndex] = '.'
	return append(text, 'Z')
}

// rowFormat prints rows as text or as JSON lines.
type rowFormat struct {
	*byteNotation
	isJSON *bool
	// listFamilies describes the table at its first call.
	listFamilies func() ([]client.Family, error)
}

func addRowFormatFlags(command *cobra.Command) rowFormat {
	return rowFormat{byteNotation: addNotationFlag(command), isJSON: addJSONFlag(command)}
}

// bindTable returns the format for the rows of the table tableName.
func (f rowFormat) bindTable(run *invocation, tableName string) rowFormat {
	f.listFamilies = sync.OnceValues(func() ([]client.Family, error) {
		if tableName == clientrpc.SystemTableName {
			return nil, nil // It has no definition, and no aggregate family.
		}
		info, err := run.client.Table(tableName).DescribeLastKnown(run.ctx)
		return info.Families, err
	})
	return f
}

// appendValue appends the integer of an aggregate family in decimal, unless the notation is hexadecimal.
func (f rowFormat) appendValue(text []byte, cell client.Cell) ([]byte, error) {
	if len(cell.Value) != 8 || f.isHex {
		return f.appendBytes(text, cell.Value), nil
	}
	families, err := f.listFamilies()
	if slices.ContainsFunc(families, func(family client.Family) bool {
		return family.Name == string(cell.Family) && family.Aggregator != client.AggregatorNone
	}) {
		return strconv.AppendInt(text, int64(binary.BigEndian.Uint64(cell.Value)), 10), nil
	}
	return f.appendBytes(text, cell.Value), err
}

// appendColumn appends FAMILY:QUALIFIER.
func (f rowFormat) appendColumn(text []byte, column client.Column) []byte {
	return f.appendBytes(append(appendEscaped(text, column.Family), ':'), column.Qualifier)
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
	text := append(f.appendBytes(output.output.AvailableBuffer(), row.Key), '\n')
	timeText := make([]byte, 0, 32)
	for index, cell := range row.Cells {
		// Formatting a time costs more than the rest of a cell, and most cells share theirs.
		if index == 0 || cell.Timestamp != row.Cells[index-1].Timestamp {
			timeText = appendMicroseconds(timeText[:0], cell.Timestamp)
		}
		var err error
		if text, err = f.appendValue(append(f.appendColumn(append(text, "  "...), cell.GetColumn()), '='), cell); err != nil {
			return err
		}
		text = append(append(append(text, "  @"...), timeText...), '\n')
	}
	_, err := output.output.Write(text)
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
