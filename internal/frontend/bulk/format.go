package bulk

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
)

// binaryExtensions name formats that no --format produces.
const binaryExtensions = ".avro .orc .arrow .feather .xlsx .xls .ods .zip .tar .tgz .bz2 .xz .lz4 .7z .br .snappy .zstd .gzip"

// Format is a file format. It implements pflag.Value.
type Format string

// The formats. Import treats FormatCSV and FormatTSV alike.
const (
	FormatCSV       Format = "csv"
	FormatTSV       Format = "tsv"
	FormatJSONLines Format = "jsonl"
	FormatParquet   Format = "parquet"
)

// Set parses the name or the file extension of a format.
func (f *Format) Set(name string) error {
	switch format := Format(strings.ToLower(name)); format {
	case FormatCSV, FormatTSV, FormatParquet:
		*f = format
	case FormatJSONLines, "ndjson", "json":
		*f = FormatJSONLines
	default:
		return fmt.Errorf("expected %s, %s, %s or %s", FormatCSV, FormatTSV, FormatJSONLines, FormatParquet)
	}
	return nil
}

func (f *Format) String() string { return string(*f) }

func (f *Format) isDelimited() bool { return *f == FormatCSV || *f == FormatTSV }

// Type names the value in a command's help.
func (f *Format) Type() string { return "csv|tsv|jsonl|parquet" }

// Compression is the file extension of a compression method, or "" for none.
type Compression string

// The compression methods.
const (
	CompressionGzip Compression = ".gz"
	CompressionZstd Compression = ".zst"
)

// parseFileName returns what the extensions of path name. extension is the one
// before that of the compression, and format is "" if it names none.
func parseFileName(path string) (format Format, compression Compression, extension string) {
	path = strings.ToLower(path)
	if last := Compression(filepath.Ext(path)); last == CompressionGzip || last == CompressionZstd {
		path, compression = strings.TrimSuffix(path, string(last)), last
	}
	extension = filepath.Ext(path)
	_ = format.Set(strings.TrimPrefix(extension, "."))
	return format, compression, extension
}

// ApplyFileName completes the format and the compression from the extensions of
// path. It refuses a name that promises other content than Export would write.
func (o *ExportOptions) ApplyFileName(path string) error {
	format, compression, extension := parseFileName(path)
	isBinary := slices.Contains(strings.Fields(binaryExtensions), extension)
	o.Format, o.Compression = cmp.Or(o.Format, format), cmp.Or(o.Compression, compression)
	switch {
	case isBinary:
		return fmt.Errorf("%s: export cannot write %s files; expected .parquet, or .csv, .tsv or .jsonl with an optional .gz or .zst", path, extension)
	case o.Format == "" && strings.ContainsFunc(extension, unicode.IsLetter):
		return fmt.Errorf("%s: the extension %s names no format; use .csv, .tsv, .jsonl or .parquet, or pass --format", path, extension)
	case o.Format == FormatParquet && o.Compression != "":
		return fmt.Errorf("%s: Parquet is compressed internally, and its readers cannot open a %s file", path, o.Compression)
	case format == FormatParquet && o.Format != format:
		return fmt.Errorf("%s: the extension %s contradicts --format %s", path, extension, o.Format)
	case compression != "" && compression != o.Compression:
		return fmt.Errorf("%s: the extension %s contradicts --gzip", path, compression)
	default:
		return nil
	}
}
