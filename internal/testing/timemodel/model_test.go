package timemodel_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	family, qualifier = "d", "q"
	ttl               = 5 * time.Minute
	// tolerance covers the delay of expiry, and that with which the nodes follow a step.
	tolerance = 2 * time.Second
)

// cell has bounds of its timestamp, because a server or a repair may have chosen it.
type cell struct {
	minTime, maxTime time.Time
	hasExpired       bool
}

type table struct {
	name  string
	cells map[string]*cell
	// expiryTime is the highest time of the clocks since the table's creation, outside a freeze.
	expiryTime time.Time
}

// instant has the keys of a table shortly before and after a time.
type instant struct {
	time                   time.Time
	tableName              string
	earlierKeys, laterKeys []string
	isPassedTwice          bool
}

type model struct {
	t       *testing.T
	cluster *memcluster.Cluster
	client  *client.Client
	// offset is that of all coordinators' clocks and of the caller's, and highestTime the highest that they have read.
	offset      time.Duration
	highestTime time.Time
	// unfrozenOffset is the offset before the current freeze.
	isFrozen       bool
	unfrozenOffset time.Duration
	// backwardSteps are the intervals that the clocks have stepped back over.
	backwardSteps [][2]time.Time
	tables        []*table
	instants      []*instant
	keyCount      int
}

func runModel(t *testing.T, seed uint64, run func(*model)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, cluster: memcluster.Start(t, memcluster.Options{ServerCount: 4, Seed: seed})}
		m.client = m.cluster.OpenClient()
		m.createTable()
		run(m)
		m.checkInstants()
	})
}

func getLater(left, right time.Time) time.Time {
	return slices.MaxFunc([]time.Time{left, right}, time.Time.Compare)
}

// readClocks returns the time of the clocks, and records that they have read it.
func (m *model) readClocks() time.Time {
	now := time.Now().Add(m.offset)
	m.highestTime = getLater(m.highestTime, now)
	if !m.isFrozen {
		for _, modeled := range m.tables {
			modeled.expiryTime = getLater(modeled.expiryTime, now)
		}
	}
	return now
}

func (m *model) isWithinBackwardStep(checkedTime time.Time, margin time.Duration) bool {
	return slices.ContainsFunc(m.backwardSteps, func(step [2]time.Time) bool {
		return checkedTime.After(step[0].Add(-margin)) && checkedTime.Before(step[1].Add(margin))
	})
}

func (m *model) getNewestTable() *client.Table { return m.client.Table(m.tables[len(m.tables)-1].name) }

func (m *model) scanTimestamps(tableName string) map[string]time.Time {
	timestamps := map[string]time.Time{}
	for row, err := range m.client.Table(tableName).Scan(m.t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(m.t, err)
		timestamps[string(row.Key)] = time.UnixMicro(row.Cells[0].Timestamp)
	}
	return timestamps
}

func (m *model) scanKeys(tableName string) []string {
	return slices.Sorted(maps.Keys(m.scanTimestamps(tableName)))
}

func (m *model) checkCells() {
	for _, modeled := range m.tables {
		startTime := m.readClocks()
		timestamps := m.scanTimestamps(modeled.name)
		m.readClocks()
		for key, expected := range modeled.cells {
			description := fmt.Sprintf("table=%s key=%s minTime=%v maxTime=%v now=%v", modeled.name, key, expected.minTime, expected.maxTime, startTime)
			timestamp, exists := timestamps[key]
			if !exists {
				require.False(m.t, expected.minTime.Add(ttl).After(modeled.expiryTime.Add(tolerance)), "a cell has expired early: %s", description)
				expected.hasExpired = true
				continue
			}
			require.False(m.t, expected.hasExpired, "an expired cell has returned: %s", description)
			require.WithinRange(m.t, timestamp, expected.minTime, expected.maxTime, description)
			require.True(m.t, m.isFrozen || timestamp.Add(ttl+tolerance).After(startTime), "a cell has not expired: %s", description)
		}
	}
}

// checkInstants restores without the TTL, which shows the expiry time of each instant.
func (m *model) checkInstants() {
	for _, recorded := range m.instants {
		keys, err := m.restoreKeys(recorded)
		if err != nil && recorded.isPassedTwice {
			require.ErrorIs(m.t, err, pointintime.ErrNotCovered)
			continue
		}
		require.NoError(m.t, err, "instant=%v", recorded.time)
		require.Subset(m.t, keys, recorded.laterKeys, "the restore lacks rows of instant=%v", recorded.time)
		require.Subset(m.t, recorded.earlierKeys, keys, "the restore has rows that instant=%v lacked", recorded.time)
	}
}

func (m *model) restoreKeys(recorded *instant) ([]string, error) {
	recorded.isPassedTwice = m.isWithinBackwardStep(recorded.time, 2*tolerance)
	staging, err := pointintime.Stage(m.t.Context(), m.client, recorded.tableName, client.Range{}, recorded.time)
	if err != nil {
		return nil, err
	}
	defer func() { require.NoError(m.t, staging.Discard(m.t.Context())) }()
	target := m.client.Table("from-" + staging.Name)
	if _, err := staging.RestoreTable(m.t.Context(), target, client.RestoreOptions{ShouldRemoveTTL: true}); err != nil {
		return nil, err
	}
	defer func() { require.NoError(m.t, target.Purge(m.t.Context())) }()
	return m.scanKeys("from-" + staging.Name), nil
}
