package timemodel_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
)

const (
	// A region forgets a request id at most requestIDLifetime after its time.
	requestIDLifetime = 90 * time.Second
	// longStop freezes expiry.
	longStop = 2 * time.Hour
)

var coordinatorNames = []string{"coordinator-1", "coordinator-2", "coordinator-3"}

func (m *model) logAction(format string, arguments ...any) {
	m.t.Helper()
	m.t.Logf("%s %s", m.readClocks().UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (m *model) waitFor(duration time.Duration) {
	time.Sleep(duration)
	m.checkCells()
}

func (m *model) createTable() {
	name := fmt.Sprint("table", len(m.tables))
	m.logAction("create %s", name)
	require.NoError(m.t, m.client.CreateTable(m.t.Context(), client.TableSpec{
		Name: name, Families: []client.Family{{Name: family, TTL: ttl}}, SplitKeys: [][]byte{[]byte("b")}, ChangeRetention: 7 * 24 * time.Hour,
	}))
	m.tables = append(m.tables, &table{name: name, cells: map[string]*cell{}})
	m.waitFor(5 * time.Second) // The first restore base follows the creation.
}

// writeCells gives both regions of the newest table a cell with a server timestamp, and cells that expire at intervals.
func (m *model) writeCells() {
	m.logAction("write")
	for _, prefix := range []string{"a", "c"} {
		m.writeCell(prefix, 0)
		for lifetime := 7 * time.Second; lifetime < ttl; lifetime += lifetime / 2 {
			m.writeCell(prefix, ttl-lifetime)
		}
	}
	m.checkCells()
}

// writeCell leaves the timestamp to the server if age is zero.
func (m *model) writeCell(prefix string, age time.Duration) {
	m.keyCount++
	key, now, modeled := fmt.Sprint(prefix, m.keyCount), m.readClocks(), m.tables[len(m.tables)-1]
	mutation, expected := client.NewMutation([]byte(key)), &cell{minTime: now.Add(-tolerance), maxTime: m.highestTime.Add(tolerance)}
	if age == 0 {
		mutation.Set(family, qualifier, nil)
	} else if timestamp := now.Add(-age).Truncate(time.Microsecond); timestamp.Add(ttl).After(modeled.expiryTime.Add(tolerance)) {
		mutation.SetAt(family, qualifier, timestamp.UnixMicro(), nil)
		expected = &cell{minTime: timestamp, maxTime: timestamp}
	} else {
		return // The table has already expired that time.
	}
	if !m.isWithinBackwardStep(now, requestIDLifetime) {
		mutation.WithRequestID(client.NewRequestID(now, []byte(key)))
	}
	_, err := m.getNewestTable().Mutate(m.t.Context(), mutation)
	require.NoError(m.t, err)
	require.Less(m.t, m.readClocks().Sub(now), time.Second)
	modeled.cells[key] = expected
}

func (m *model) recordInstant() {
	name := m.tables[len(m.tables)-1].name
	recorded := &instant{tableName: name, earlierKeys: m.scanKeys(name)}
	time.Sleep(tolerance)
	m.logAction("record an instant")
	recorded.time = m.readClocks()
	time.Sleep(tolerance)
	recorded.laterKeys = m.scanKeys(name)
	m.instants = append(m.instants, recorded)
}

func (m *model) setOffset(offset time.Duration) {
	if now := m.readClocks(); offset < m.offset {
		m.backwardSteps = append(m.backwardSteps, [2]time.Time{now.Add(offset - m.offset), now})
	}
	m.offset = offset
	for _, name := range coordinatorNames {
		m.cluster.GetClock(name).SetOffset(offset)
	}
}

// stepClocks takes a step of up to clustertime.MaxStep.
func (m *model) stepClocks(step time.Duration) {
	require.Less(m.t, step.Abs(), clustertime.MaxStep)
	m.logAction("step the clocks by %v", step)
	m.setOffset(m.offset + step)
	m.waitFor(2 * tolerance)
}

// freezeExpiry stops the coordinators, calls runWithoutCoordinators, and restarts them longStop later by their clocks.
func (m *model) freezeExpiry(stopsServers bool, runWithoutCoordinators func()) {
	m.logAction("stop the coordinators, stopsServers=%v", stopsServers)
	for _, name := range coordinatorNames {
		m.cluster.KillCoordinator(name)
	}
	runWithoutCoordinators()
	var serverNames []string
	if stopsServers {
		serverNames = slices.Sorted(maps.Keys(m.cluster.Servers))
	}
	for _, name := range serverNames {
		m.cluster.KillServer(name)
	}
	m.readClocks()
	if !m.isFrozen {
		m.isFrozen, m.unfrozenOffset = true, m.offset
	}
	m.setOffset(m.offset + longStop)
	for _, name := range coordinatorNames {
		m.cluster.StartCoordinator(name)
	}
	for _, name := range serverNames {
		m.cluster.StartServer(name)
	}
	m.waitFor(10 * time.Second)
}

func (m *model) confirmTime() {
	m.logAction("confirm the time")
	require.NoError(m.t, m.client.ConfirmTime(m.t.Context()))
	m.isFrozen = false
	m.waitFor(2 * tolerance)
}

// correctClocks ends a freeze whose clocks were wrong.
func (m *model) correctClocks() {
	m.logAction("correct the clocks")
	m.setOffset(m.unfrozenOffset)
	time.Sleep(2 * tolerance)
	status, err := m.client.GetStatus(m.t.Context())
	require.NoError(m.t, err)
	if m.isFrozen = status.ExpiryHeld; m.isFrozen { // A freeze ends by itself only near the time of the stop.
		m.confirmTime()
	}
	m.checkCells()
}

func (m *model) repairClocks() {
	m.logAction("repair the clocks")
	now := m.readClocks()
	for _, repaired := range m.tables[len(m.tables)-1].cells {
		if repaired.minTime.After(now.Add(-tolerance)) {
			repaired.minTime = now.Add(-tolerance)
		}
	}
	require.NoError(m.t, m.getNewestTable().RepairClocks(m.t.Context()))
	m.checkCells()
}

// splitAndMerge accepts only the refusals that name a clock command.
func (m *model) splitAndMerge() {
	m.logAction("split and merge")
	if err := m.getNewestTable().SplitRegion(m.t.Context(), []byte("b")); !errors.Is(err, client.ErrInvalid) { // An emptied region merges by itself.
		require.NoError(m.t, err)
	}
	if err := m.getNewestTable().MergeRegion(m.t.Context(), []byte("a")); errors.Is(err, client.ErrInvalid) {
		require.ErrorContains(m.t, err, "regiondb clock")
		require.True(m.t, m.isFrozen || m.highestTime.After(m.readClocks()), "the clocks explain no refusal: %v", err)
	} else {
		require.NoError(m.t, err)
	}
	m.checkCells()
}

func (m *model) compactTable() {
	m.logAction("compact")
	require.NoError(m.t, m.getNewestTable().Compact(m.t.Context()))
	m.checkCells()
}

func (m *model) restartOwner() {
	m.logAction("restart an owner")
	name := m.cluster.FindOwner(m.tables[len(m.tables)-1].name, []byte("a"))
	m.cluster.KillServer(name)
	m.checkCells()
	m.cluster.StartServer(name)
	m.waitFor(5 * time.Second)
}
