// Package mutants_test checks that each safety rule has a test: it compiles the
// product without the rule, through an overlay, and expects a test to fail.
package mutants_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldMutate = flag.Bool("mutate", false, "run the tests against each mutant")

// mutant is the product with one safety rule removed. Its paths are relative to internal.
type mutant struct {
	rule string
	// original must occur once in the file at path. Any white space matches any other.
	path, original, replacement string
	// testPattern selects the tests of testPackage of which one must fail.
	testPackage, testPattern string
}

// editSource returns the absolute path of the mutant's file and its new content.
func (m mutant) editSource(t *testing.T) (path string, content []byte) {
	path, err := filepath.Abs(filepath.Join("../..", m.path))
	require.NoError(t, err)
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(m.original)), `\s+`))
	require.Len(t, pattern.FindAllIndex(content, -1), 1, "occurrences of %q in %s; update rules_test.go", m.original, m.path)
	return path, pattern.ReplaceAllLiteral(content, []byte(m.replacement))
}

func (m mutant) runTests(t *testing.T, flags ...string) (output string, err error) {
	arguments := append([]string{"test", "-vet=off", "-failfast", "-timeout=5m", "-run=" + m.testPattern}, flags...)
	combined, err := exec.CommandContext(t.Context(), "go", append(arguments, "../../"+m.testPackage)...).CombinedOutput()
	return string(combined), err
}

func TestEveryRuleIsInTheSource(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) { m.editSource(t) })
	}
}

func TestTestsFailWithoutTheRule(t *testing.T) {
	if !*shouldMutate {
		t.Skip("needs -mutate, which the script run passes")
	}
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			output, err := m.runTests(t)
			require.NoError(t, err, "the tests must pass with the rule:\n%s", output)

			path, content := m.editSource(t)
			editedPath, overlayPath := filepath.Join(t.TempDir(), "edited.go"), filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: editedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(editedPath, content, 0o600))
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

			// A mutant that does not compile prints no failed test, and a panic under synctest does not either.
			output, _ = m.runTests(t, "-overlay="+overlayPath)
			failure := regexp.MustCompile(`(?m)^(?:--- FAIL: (\S+)|panic: runtime error.*)`).FindStringSubmatch(output)
			require.NotNil(t, failure, "no test fails without the rule:\n%s", output)
			t.Log("detected by", cmp.Or(failure[1], failure[0]))
		})
	}
}
