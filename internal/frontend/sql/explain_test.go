package sql

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// The plans show that the servers do the work for each row. -rewrite updates them.
func TestExplain(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	session.disablesPushdown = false
	datadriven.RunTest(t, "testdata/plans", func(t *testing.T, data *datadriven.TestData) string {
		actual := runQuery(t.Context(), session, "EXPLAIN "+data.Input)
		return actual.errorMessage + strings.Join(actual.rows, "\n")
	})
}
