package bulk

import (
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// nullPartitionValue is the directory value of a null, as Hive defined it.
const nullPartitionValue = "__HIVE_DEFAULT_PARTITION__"

var copyNamePattern = regexp.MustCompile(`(?i)(~|^#.*#|\.(bak|backup|old|orig|save|tmp|temp|part|partial|filepart|crdownload|download|_copying_))$`)

// metadataNamePattern matches the files and directories that Spark, Hive, Git and desktops add to a data set.
var metadataNamePattern = regexp.MustCompile(`^(_SUCCESS|_temporary|_(common_|spark_)?metadata|_(started|committed)_\w+|\.(spark|hive)-staging.*|` +
	`[._].*\.crc|__MACOSX|\._.*|\.DS_Store|\.git(keep|ignore|attributes)?|\.~lock\..*#)$`)

// partitionColumn is a column whose value for a whole file is in a directory name such as meter=42.
type partitionColumn struct {
	name  string
	value field
	// isStored is unset for a directory that the user has named, whose column only the key,
	// the timestamp and a column of the schema can use.
	isStored bool
}

// appendPartitionColumns appends the columns in the directory names of path.
func appendPartitionColumns(columns []partitionColumn, path string, isStored bool) []partitionColumn {
	unescapeText := func(text string) string {
		if unescaped, err := url.PathUnescape(text); err == nil {
			return unescaped
		}
		return text
	}
	columns = slices.Clip(columns)
	for directoryName := range strings.SplitSeq(filepath.ToSlash(path), "/") {
		if name, text, found := strings.Cut(directoryName, "="); found && name != "" {
			column := partitionColumn{name: unescapeText(name), isStored: isStored}
			if text != nullPartitionValue {
				column.value = field{text: unescapeText(text), isPresent: text != ""}
			}
			columns = append(columns, column)
		}
	}
	return columns
}

// isHiddenName reports whether name begins with . or _, and is no column such as _day=1.
func isHiddenName(name string) bool {
	return (strings.HasPrefix(name, ".") && name != "..") || (strings.HasPrefix(name, "_") && !strings.Contains(name, "="))
}

// isSkippedName reports whether a file or directory of a data set is skipped without a message.
func (o *ImportOptions) isSkippedName(name string) bool {
	return metadataNamePattern.MatchString(name) || (o.OnHiddenFile == PolicySkip && isHiddenName(name))
}

// selectFile reports whether to import the file that has the path names inside a data set. label identifies it in messages.
func (o *ImportOptions) selectFile(label string, names []string) (bool, error) {
	switch name := names[len(names)-1]; {
	case slices.ContainsFunc(names, o.isSkippedName):
		return false, nil
	case isDocumentName(name):
		o.ReportWarning(label + " is not imported, because its extension is that of a document or a checksum")
		return false, nil
	case o.OnHiddenFile != PolicyImport && slices.ContainsFunc(names, isHiddenName):
		return false, fmt.Errorf("%s may be data or a temporary file, because a name in its path begins with . or _; pass --on-hidden-file %s or %s", label, PolicyImport, PolicySkip)
	case copyNamePattern.MatchString(name):
		return false, fmt.Errorf("%s may be an outdated or incomplete copy of a file; remove it, or import it as an argument of its own", label)
	default:
		return true, nil
	}
}

// isDocumentName reports whether name has the extension of a description or a checksum, which accompany data files.
func isDocumentName(name string) bool {
	_, _, extension := parseFileName(name)
	if extension == ".asc" { // It is also the extension of text exports.
		return dataExtensionPattern.MatchString(name[:len(name)-len(extension)])
	}
	return slices.Contains(strings.Fields(".md .rst .pdf .htm .html .doc .docx .png .jpg .jpeg .svg .crc .md5 .sha1 .sha256 .sha512 .sig"), extension)
}

// checkIsNotTableLog refuses the log or the metadata of a table format.
func checkIsNotTableLog(path string) error {
	if name := filepath.Base(path); name == "_delta_log" || name == ".hoodie" || strings.HasSuffix(name, ".metadata.json") {
		return fmt.Errorf("%s belongs to a Delta, Hudi or Iceberg table, whose files include deleted rows; write the table as plain Parquet", path)
	}
	return nil
}

// checkIsOutsideTable refuses a path that is a part of a Delta, Hudi or Iceberg table.
func checkIsOutsideTable(path string) error {
	path, err := filepath.Abs(path)
	if resolved, linkErr := filepath.EvalSymlinks(path); linkErr == nil { // A pipe has no path.
		path = resolved
	}
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		parent := filepath.Dir(path)
		candidates := []string{filepath.Join(parent, "_delta_log"), filepath.Join(parent, ".hoodie")}
		if filepath.Base(path) == "data" {
			entries, _ := os.ReadDir(filepath.Join(parent, "metadata")) // Only Iceberg has it.
			for _, entry := range entries {
				candidates = append(candidates, filepath.Join(parent, "metadata", entry.Name()))
			}
		}
		for _, candidate := range candidates {
			if _, statErr := os.Lstat(candidate); statErr == nil && err == nil {
				err = checkIsNotTableLog(candidate)
			}
		}
	}
	return err
}

// ListSources returns the file at path, or the data files below that directory in the order
// of their names, and their total size.
func ListSources(path string, options *ImportOptions) ([]Source, int64, error) {
	lister := sourceLister{options: options}
	info, err := os.Stat(path)
	if err == nil {
		err = checkIsOutsideTable(path)
	}
	switch {
	case err != nil:
	case !info.IsDir():
		lister.addFile(path, info, appendPartitionColumns(nil, filepath.Dir(path), false))
	default:
		err = lister.addDirectory(path, nil, appendPartitionColumns(nil, filepath.Clean(path), false))
	}
	if err == nil && len(lister.sources) == 0 {
		err = fmt.Errorf("directory %s has no CSV, JSON Lines or Parquet file", path)
	}
	return lister.sources, lister.totalBytes, err
}

type sourceLister struct {
	options    *ImportOptions
	sources    []Source
	totalBytes int64
}

func (l *sourceLister) addFile(path string, info os.FileInfo, columns []partitionColumn) {
	l.totalBytes += info.Size()
	l.sources = append(l.sources, Source{Name: path, Open: func() (io.ReadCloser, error) { return os.Open(path) }, partitionColumns: columns})
}

// addDirectory adds the files below directory, which has the path parentNames inside the data set.
func (l *sourceLister) addDirectory(directory string, parentNames []string, columns []partitionColumn) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(directory, entry.Name())
		if err := checkIsNotTableLog(path); err != nil {
			return err
		} else if l.options.isSkippedName(name) {
			continue
		}
		names := append(slices.Clip(parentNames), name)
		info, err := os.Stat(path) // It follows a symbolic link.
		switch {
		case err != nil:
		case info.IsDir():
			err = l.addDirectory(path, names, appendPartitionColumns(columns, name, true))
		default:
			var isSelected bool
			if isSelected, err = l.options.selectFile(path, names); isSelected {
				l.addFile(path, info, columns)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
