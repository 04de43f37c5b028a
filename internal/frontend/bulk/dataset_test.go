package bulk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeDataSet(t *testing.T, contentsByPath map[string]string) string {
	directory := t.TempDir()
	for name, content := range contentsByPath {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	return directory
}

func TestDirectoryNamesAreColumns(t *testing.T) {
	type reading struct {
		Time int64 `parquet:"time"`
		KWh  int64 `parquet:"kwh"`
	}
	directory := writeDataSet(t, map[string]string{
		"_SUCCESS": "", "_temporary/0/part.csv": "\x00", "meter=1/.part.parquet.crc": "\x00", "README.md": "text",
		"meter=1/site=a%2Fb+c/part.snappy.parquet":         buildParquet(t, reading{1710513000, 1}),
		"meter=2/site=__HIVE_DEFAULT_PARTITION__/000000_0": buildParquet(t, reading{1710513000, 2}),
		"meter=3/site=d/part.csv":                          "Report,March\ntime,kwh\n1710513000,3",
		"meter=4/site=e/part.json":                         `{"time":1710513000,"site":"own","kwh":4}`,
	})
	for path, expectedRows := range map[string][]string{
		"":                        {"1#1710513000 m:kwh=1 m:site=a/b+c", "2#1710513000 m:kwh=2", "3#1710513000 m:kwh=3 m:site=d", "4#1710513000 m:kwh=4 m:site=own"},
		"meter=3":                 {"3#1710513000 m:kwh=3 m:site=d"},
		"meter=3/site=d/part.csv": {"3#1710513000 m:kwh=3"},
	} {
		sources, _, err := ListSources(filepath.Join(directory, path), &ImportOptions{ReportWarning: func(message string) { require.Contains(t, message, "README.md is not imported") }})
		require.NoError(t, err)
		rows, _, err := parseSources(ImportOptions{KeyTemplate: "{meter}#{time:unix}"}, sources...)
		require.NoError(t, err, path)
		require.Equal(t, expectedRows, rows)
	}
	archive := buildArchive(t, "set/_SUCCESS", "", "set/meter=5/part.csv", "time,kwh\n1710513000,5")
	rows, _, err := parseSources(ImportOptions{KeyTemplate: "{meter}#{time:unix}"}, newSource("set.zip", strings.NewReader(archive)))
	require.NoError(t, err)
	require.Equal(t, []string{"5#1710513000 m:kwh=5"}, rows)
}

func TestDirectoryWithoutPlainDataIsRefused(t *testing.T) {
	for name, expectedMessage := range map[string]string{
		"a.csv.bak": "outdated or incomplete copy",
		"_SUCCESS":  "has no CSV", "_delta_log/0.json": "deleted rows", "metadata/v1.metadata.json": "deleted rows",
	} {
		_, _, err := ListSources(writeDataSet(t, map[string]string{name: ""}), &ImportOptions{})
		require.ErrorContains(t, err, expectedMessage)
	}
}
