package internal_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/kobalt-grid/regiondb/"

// readLayerOrder returns the packages in the first column of the table in
// docs/architecture.md, in reading order.
func readLayerOrder(t *testing.T) (names []string) {
	document, err := os.ReadFile("../docs/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "\n## Packages\n")
	for _, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(section, -1) {
		names = append(names, regexp.MustCompile(`\w+`).FindAllString(cell, -1)...)
	}
	return names
}

// getLayerName returns the top-level package that contains importPath.
func getLayerName(importPath string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/"), "/")
	return name
}

func TestImportsFollowTheDocumentedLayerOrder(t *testing.T) {
	order := readLayerOrder(t)
	const format = `{{if and .GoFiles (ne .Name "main")}}{{.ImportPath}} {{join .Imports " "}}{{end}}`
	listing, err := exec.Command("go", "list", "-f", format, "../...").Output()
	require.NoError(t, err)

	var existing []string
	for line := range strings.Lines(string(listing)) {
		importer, imports, _ := strings.Cut(line, " ")
		existing = append(existing, getLayerName(importer))
		for imported := range strings.FieldsSeq(imports) {
			if strings.HasPrefix(imported, modulePrefix) {
				require.LessOrEqual(t, slices.Index(order, getLayerName(importer)), slices.Index(order, getLayerName(imported)),
					"%s imports %s, which precedes it in the table", importer, imported)
			}
		}
	}
	slices.Sort(existing)
	require.ElementsMatch(t, slices.Compact(existing), order, "the table must list each package once")
}
