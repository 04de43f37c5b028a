package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

func TestOffsetZonesEqualPostgresAndCanBeSetAsReported(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	const query = "SELECT current_setting('TimeZone'), timestamptz '2026-01-01 00:00Z', timestamptz '2026-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone')"
	for hours := -16; hours <= 16; hours++ {
		for index, format := range []string{"%d", "'%d'", "'%+d'", "'%+03d'", "'%+d:00'", "'%+03d:30'", "'utc%+d'", "'<+01>%+d'", "'%d.5'", "'GMT%+03d00'", "'UTC%+d30'", "'GMT%+03d:00'", "'%+03d00'"} {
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

func TestZonesWithoutASlashEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil)
	const accepted = "Poland Singapore Israel Japan Turkey GB GB-Eire NZ PRC UCT Universal Zulu W-SU EST5EDT GMT0 "
	for name := range strings.FieldsSeq(accepted + "CET EET MET WET EST MST HST CEST PST Local Europe poland Nowhere") {
		for _, text := range []string{"SELECT timestamptz '2026-07-01 00:00Z' AT TIME ZONE '%s'", "SET TIME ZONE '%s'; SELECT current_setting('TimeZone'), timestamptz '2026-07-01 00:00Z'"} {
			query := fmt.Sprintf(text, name)
			if actual := runQuery(t.Context(), session, query); actual.errorCode == value.FeatureNotSupported {
				assert.False(t, strings.Contains(" "+accepted, " "+name+" ") || name == "CET" && strings.HasPrefix(query, "SET"), query)
			} else {
				setting, selection, isSet := strings.Cut(query, "; ")
				if expected := queryPostgres(t, connection, setting); isSet {
					assert.Empty(t, expected.errorCode, query)
					assert.Equal(t, queryPostgres(t, connection, selection), actual, query)
				} else {
					assert.Equal(t, expected, actual, query)
				}
			}
		}
	}
}
