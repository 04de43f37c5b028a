package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

func TestOffsetZonesEqualPostgresAndCanBeSetAsReported(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	const query = "SELECT current_setting('TimeZone'), timestamptz '2026-01-01 00:00Z', timestamptz '2026-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone')"
	for hours := -16; hours <= 16; hours++ {
		for index, format := range []string{"%d", "'%d'", "'%+d'", "'%+03d'", "'%+d:00'", "'%+03d:30'", "'utc%+d'", "'<+01>%+d'", "'%d.5'"} {
			command := "SET TIME ZONE " + fmt.Sprintf(format, hours)
			if runQuery(t.Context(), session, command).errorCode != "" {
				assert.False(t, index < 4 && hours >= -12 && hours <= 14, command)
				continue
			}
			require.Empty(t, queryPostgres(t, connection, command).errorCode, command)
			expected := queryPostgres(t, connection, query)
			assert.Equal(t, expected, runQuery(t.Context(), session, query), command)
			reported, _ := session.GetSetting("TimeZone")
			assert.Equal(t, expected, runQuery(t.Context(), session, "RESET ALL; SET TimeZone = '"+reported+"'; "+query), command)
		}
	}
}
