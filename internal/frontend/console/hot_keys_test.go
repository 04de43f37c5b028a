package console

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The style sheet preserves spaces only in code elements.
func TestHottestKeyKeepsItsSpaces(t *testing.T) {
	require.Contains(t, requestPage(newTestConsole(t), "/", nil).Body.String(), "<td><code>&#34;invoice-7")
}

func TestOverloadedServerIsMarked(t *testing.T) {
	require.Regexp(t, `>left</a>\s*<td><span class="warning">overloaded<`, requestPage(newTestConsole(t), "/", nil).Body.String())
}
