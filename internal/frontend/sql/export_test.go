package sql

import (
	"testing"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// A QueryPath returns the rows of a query with "|" between their fields, and its columns as in outcome. With an error it returns only the SQLSTATE.
type QueryPath func(text string, parameters ...string) (columns, rows []string, errorCode, errorMessage string)

// CompareQueryPaths runs the comparison with PostgreSQL through each path that openPaths returns. Package postgres imports this one, so the paths are in an external test.
func CompareQueryPaths(t *testing.T, randomCount int, openPaths func(*testing.T, *memcluster.Cluster, *client.Client) map[string]QueryPath) {
	runSeeds(t, randomCount, func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase) {
		runCluster(t, seed, tables, func(t *testing.T, cluster *memcluster.Cluster, clusterClient *client.Client, _ *Session) {
			for name, path := range openPaths(t, cluster, clusterClient) {
				checkOutcomes(t, name, cases, func(text string, parameters ...string) (result outcome) {
					result.columns, result.rows, result.errorCode, result.errorMessage = path(text, parameters...)
					return result
				})
			}
		})
	})
}
