package bulk

import (
	"archive/zip"
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
)

const (
	zipMagic           = "PK\x03\x04"
	nameEncodingAdvice = "pass --zip-name-encoding, such as cp850, shift_jis, gbk, big5 or utf-8"
)

var errSpreadsheet = errors.New("the input is a spreadsheet or another office document; save it as CSV")

// hiddenNamePattern matches a backslash before the name of a hidden file or directory, or of an editor's copy.
var hiddenNamePattern = regexp.MustCompile(`\\([._]|#.*#$)`)

// dataExtensionPattern matches a suffix that is no file name by itself.
var dataExtensionPattern = regexp.MustCompile(`(?i)\.(csv|tsv|txt|jsonl?|ndjson|parquet)(\.gz|\.zst)?$`)

// Source is one input of an import: a file, a compressed file or a zip archive of them.
type Source struct {
	// Name appears in messages, and its extension selects the format.
	Name string
	Open func() (io.ReadCloser, error)

	partitionColumns []partitionColumn
}

// fileVisitor reads one data file.
type fileVisitor func(name string, format Format, columns []partitionColumn, content io.Reader) error

// visitFiles visits the source itself, or the data files of its archive.
func (s Source) visitFiles(nameEncoding encoding.Encoding, options *ImportOptions, visit fileVisitor) error {
	input, err := s.Open()
	if err != nil {
		return err
	}
	defer input.Close()
	content := bufio.NewReaderSize(input, bufferBytes)
	if magic, err := content.Peek(len(zipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if string(magic) != zipMagic {
		format, _, _ := parseFileName(s.Name)
		return visit(s.Name, format, s.partitionColumns, content)
	}
	file, byteCount, err := copyToTemporaryFile(content)
	if err != nil {
		return err
	}
	defer file.Close()
	archiveOptions := *options
	archiveOptions.ReportWarning = func(message string) { options.ReportWarning(s.Name + ": " + message) }
	members, err := listDataMembers(file, byteCount, nameEncoding, &archiveOptions)
	if err != nil {
		return fmt.Errorf("%s: %w", s.Name, err)
	}
	for _, member := range members {
		name := fmt.Sprintf("%s, member %q", s.Name, member.Name)
		content, err := member.Open()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		format, _, _ := parseFileName(member.Name)
		columns := appendPartitionColumns(s.partitionColumns, path.Dir(member.Name), true)
		if err := errors.Join(visit(name, format, columns, content), content.Close()); err != nil {
			return err
		}
	}
	return nil
}

// copyToTemporaryFile serves a format whose directory is at its end, as content may be a pipe.
func copyToTemporaryFile(content io.Reader) (_ *os.File, sizeBytes int64, _ error) {
	file, err := spool.CreateTemporaryFile()
	if err != nil {
		return nil, 0, err
	}
	sizeBytes, err = io.Copy(file, content)
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, sizeBytes, nil
}

// replaceBackslashes returns the name of member with slashes for the separators that Windows PowerShell writes.
// In Shift JIS, GBK and Big5, the byte of a backslash can also be the second of a character.
func replaceBackslashes(member *zip.File) string {
	name := []byte(member.Name)
	for index := range name {
		if name[index] == '\\' && (!member.NonUTF8 || index == 0 || name[index-1] < utf8.RuneSelf) {
			name[index] = '/'
		}
	}
	return string(name)
}

// findNameEncoding returns nil for an empty name.
func findNameEncoding(name string) (encoding.Encoding, error) {
	found, err := ianaindex.IANA.Encoding(name)
	if name != "" && (err != nil || found == nil) {
		return nil, fmt.Errorf("the encoding %q is not supported; %s", name, nameEncodingAdvice)
	}
	return found, nil
}

// dependsOnSeparators reports whether the imported rows depend on whether the backslashes in a result of replaceBackslashes are separators.
func dependsOnSeparators(name string, memberCount int) bool {
	if !strings.Contains(name, `\`) {
		return false
	}
	return strings.Contains(name, "=") || (memberCount > 1 && hiddenNamePattern.MatchString(dataExtensionPattern.ReplaceAllString(name, "")))
}

func listDataMembers(file io.ReaderAt, byteCount int64, nameEncoding encoding.Encoding, options *ImportOptions) (members []*zip.File, _ error) {
	archive, err := zip.NewReader(file, byteCount)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(archive.File, func(member *zip.File) bool { return member.Name == "[Content_Types].xml" || member.Name == "mimetype" }) {
		return nil, errSpreadsheet
	}
	for _, member := range archive.File {
		if member.NonUTF8 && nameEncoding != nil {
			decoded, err := nameEncoding.NewDecoder().String(member.Name)
			if err != nil || strings.ContainsRune(decoded, utf8.RuneError) {
				return nil, fmt.Errorf("the name of member %q is not valid in --zip-name-encoding %v", member.Name, nameEncoding)
			}
			member.Name, member.NonUTF8 = decoded, false
		}
		member.Name = replaceBackslashes(member)
		names := strings.Split(path.Clean(member.Name), "/")
		for _, name := range names {
			if err := checkIsNotTableLog(name); err != nil {
				return nil, err
			}
		}
		isSelected := !member.FileInfo().IsDir()
		if isSelected && len(archive.File) > 1 {
			if isSelected, err = options.selectFile(fmt.Sprintf("member %q", member.Name), names); err != nil {
				return nil, err
			}
		}
		switch {
		case !isSelected:
		case dependsOnSeparators(member.Name, len(archive.File)):
			return nil, fmt.Errorf("the name of member %q is not UTF-8, so its backslash may end a directory such as meter=42, or begin a hidden one; %s", member.Name, nameEncodingAdvice)
		case slices.ContainsFunc(names[:len(names)-1], func(name string) bool { return strings.Contains(name, "=") && !utf8.ValidString(name) }):
			return nil, fmt.Errorf("member %q has a column in a directory name that is not UTF-8; %s", member.Name, nameEncodingAdvice)
		case member.Flags&1 != 0:
			return nil, fmt.Errorf("member %q is encrypted; extract it first", member.Name)
		default:
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return nil, errors.New("the archive has no CSV, JSON Lines or Parquet file")
	}
	// The order decides between duplicates, so it is that of the extracted directory.
	slices.SortStableFunc(members, func(left, right *zip.File) int {
		return slices.Compare(strings.Split(path.Clean(left.Name), "/"), strings.Split(path.Clean(right.Name), "/"))
	})
	return members, nil
}
