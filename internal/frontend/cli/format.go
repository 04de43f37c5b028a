package cli

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

// printer writes a command's output. The buffer keeps the first write error and
// reports it on every later write and on Flush.
type printer struct{ output *bufio.Writer }

func (p printer) printLine(format string, arguments ...any) {
	fmt.Fprintf(p.output, format+"\n", arguments...)
}

// printJSON writes value as one line.
func (p printer) printJSON(value any) error {
	return json.NewEncoder(p.output).Encode(value)
}

// printTable aligns rows under header, whose columns are separated by tabs.
func (p printer) printTable(header string, rows [][]any) {
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fields := make([]string, len(row))
		for index, field := range row {
			fields[index] = escapeText(fmt.Sprint(field))
		}
		fmt.Fprintln(table, strings.Join(fields, "\t"))
	}
	_ = table.Flush()
}

// escapeText quotes text that holds control characters or is not UTF-8, so that
// stored data cannot drive a terminal.
func escapeText(text string) string {
	if strings.IndexFunc(text, func(r rune) bool { return !strconv.IsPrint(r) || r == '\uFFFD' }) >= 0 {
		return strconv.Quote(text)
	}
	return text
}

// formatGrantCommand returns a command to paste, in which a shell runs no part of clientName.
func formatGrantCommand(tableName, clientName string, right client.Right) string {
	if escapeText(clientName) != clientName {
		clientName = strconv.QuoteToASCII(clientName) // No certificate has such a name.
	}
	return shellescape.QuoteCommand([]string{"regiondb", "table", "grant", "--", tableName, clientName, string(right)})
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// byteNotation is how arguments and text output spell keys, qualifiers and values.
type byteNotation struct{ isHex bool }

func addNotationFlag(command *cobra.Command) *byteNotation {
	notation := &byteNotation{}
	command.Flags().BoolVar(&notation.isHex, "hex", false, "keys, qualifiers and values are hexadecimal")
	return notation
}

// parseBytes decodes text. subject names it in an error.
func (n *byteNotation) parseBytes(subject, text string) ([]byte, error) {
	if !n.isHex {
		return []byte(text), nil
	}
	decoded, err := hex.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("%s %.64q is not hexadecimal: %w", subject, text, err)
	}
	return decoded, nil
}

// formatBytes returns value as one unambiguous, printable word.
func (n *byteNotation) formatBytes(value []byte) string { return string(n.appendBytes(nil, value)) }

func (n *byteNotation) appendBytes(text, value []byte) []byte {
	switch {
	case n.isHex && len(value) > 0:
		return hex.AppendEncode(text, value)
	case len(value) == 0 || bytes.ContainsAny(value, ` "`):
		return appendQuoted(text, value)
	default:
		return appendEscaped(text, value)
	}
}

// isPlainText reports whether value is printable ASCII without a character that a quoted text escapes.
func isPlainText(value []byte) bool {
	return !slices.ContainsFunc(value, func(b byte) bool { return b < ' ' || b > '~' || b == '"' || b == '\\' })
}

func appendQuoted(text, value []byte) []byte {
	if isPlainText(value) {
		return append(append(append(text, '"'), value...), '"')
	}
	return strconv.AppendQuote(text, string(value))
}

func appendEscaped(text, value []byte) []byte {
	if isPlainText(value) {
		return append(text, value...)
	}
	return append(text, escapeText(string(value))...)
}
