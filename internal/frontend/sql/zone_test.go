package sql

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

// A recordingDatabase keeps the last query for the servers, and returns no row.
type recordingDatabase struct {
	Database
	query *aggregate.Select
}

func (d *recordingDatabase) SelectRows(_ context.Context, _ string, _ uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	d.query = query
	return func(func([]schema.Value, error) bool) {}
}

func TestServersGetTheRulesOfEachZone(t *testing.T) {
	database := &recordingDatabase{Database: newMemorySession(SessionOptions{}, generateTables(1)).options.Database}
	session := NewSession(SessionOptions{Database: database})
	for key, expectedZone := range map[string]string{
		"time::date": "Europe/Berlin", "extract(hour FROM time)": "Europe/Berlin", "time AT TIME ZONE 'Asia/Tokyo'": "Asia/Tokyo",
		"date_trunc('day', time, 'America/Havana')": "America/Havana", "time AT TIME ZONE 'UTC+3'": "UTC-3",
	} {
		require.Empty(t, runQuery(t.Context(), session, "SET TIME ZONE 'Europe/Berlin'; SELECT "+key+", count(*) FROM readings GROUP BY 1").errorMessage)
		location, err := timezone.LoadLocation(expectedZone)
		require.NoError(t, err)
		require.Equal(t, timezone.NewRules(location).Text, database.query.GroupKeys[0].TimeZone, key)
	}
}
