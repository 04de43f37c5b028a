package bulk

import (
	"fmt"
	"path/filepath"
	"strings"
)

// Format is a text format. It implements pflag.Value.
type Format string

// The formats. Import treats FormatCSV and FormatTSV alike.
const (
	FormatCSV       Format = "csv"
	FormatTSV       Format = "tsv"
	FormatJSONLines Format = "jsonl"
)

// Set parses the name or the file extension of a format.
func (f *Format) Set(name string) error {
	switch format := Format(strings.ToLower(name)); format {
	case FormatCSV, FormatTSV:
		*f = format
	case FormatJSONLines, "ndjson", "json":
		*f = FormatJSONLines
	default:
		return fmt.Errorf("expected %s, %s or %s", FormatCSV, FormatTSV, FormatJSONLines)
	}
	return nil
}

func (f *Format) String() string { return string(*f) }

// Type names the value in a command's help.
func (f *Format) Type() string { return "csv|tsv|jsonl" }

// ParseFileName returns the format that the extensions of path name, or "".
func ParseFileName(path string) (format Format, isCompressed bool) {
	path, isCompressed = strings.CutSuffix(strings.ToLower(path), ".gz")
	_ = format.Set(strings.TrimPrefix(filepath.Ext(path), "."))
	return format, isCompressed
}
