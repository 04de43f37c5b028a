package console

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// The style sheet preserves spaces only in code elements.
func TestHottestKeyKeepsItsSpaces(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	page := requestPage(newTestConsole(t), "/", nil).Body.String()
	prefix, _, isFound := strings.Cut(page, "invoice-7")
	require.True(t, isFound)
	cell := prefix[strings.LastIndex(prefix, "<td>"):]
	openbug.RequireCorrect(t, strings.Contains(cell, "<code>"), "the key follows %q, expected a code element", cell)
}
