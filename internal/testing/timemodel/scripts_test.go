package timemodel_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeded sequences")

// stepForwardsAndBack leaves the clocks correct, and step behind the highest time that they have read.
func (m *model) stepForwardsAndBack(step time.Duration) {
	m.writeCells()
	m.stepClocks(step)
	m.stepClocks(-step)
}

// The first three are counter-examples of journal/monotonic-time.md.
var scripts = map[string]func(*model){
	"a table that follows a corrected step keeps cells for their TTL": func(m *model) {
		m.stepForwardsAndBack(10 * time.Minute)
		m.createTable()
		m.writeCells()
		m.waitFor(time.Minute)
	},
	"an instant after a corrected step has its writes": func(m *model) {
		m.stepForwardsAndBack(time.Minute)
		m.waitFor(2 * time.Minute)
		m.writeCell("a", ttl/100)
		m.recordInstant()
	},
	"cells expire while no coordinator runs": func(m *model) {
		m.writeCells()
		m.freezeExpiry(false, func() { m.waitFor(2 * time.Minute) })
		m.restartOwner()
		m.confirmTime()
	},
	"wrong clocks at a start expire nothing": func(m *model) {
		m.writeCells()
		m.freezeExpiry(true, func() {})
		m.writeCells()
		m.compactTable()
		m.correctClocks()
		m.repairClocks()
		m.writeCells()
		m.splitAndMerge()
		m.waitFor(ttl + time.Minute)
	},
	"an instant before the first snapshot of a freeze has each region's expiry": func(m *model) {
		m.writeCells()
		m.freezeExpiry(true, func() {
			for range 4 {
				m.waitFor(25 * time.Second)
				m.recordInstant()
			}
		})
		m.checkInstants()
		m.confirmTime()
	},
	"a snapshot of an earlier freeze is no base of a later one": func(m *model) {
		m.writeCells()
		m.freezeExpiry(true, func() {})
		m.correctClocks()
		m.waitFor(2 * time.Minute)
		m.freezeExpiry(true, func() {})
		m.recordInstant()
	},
	"a freeze that follows another at once has its own expiry": func(m *model) {
		m.writeCells()
		m.freezeExpiry(true, func() {})
		m.correctClocks()
		m.waitFor(15 * time.Second)
		m.freezeExpiry(true, func() {})
		m.recordInstant()
	},
	"an instant of a freeze outlasts the confirmation": func(m *model) {
		m.writeCells()
		m.freezeExpiry(true, func() {})
		m.writeCells()
		m.recordInstant()
		m.checkInstants()
		m.confirmTime()
	},
}

func TestScripts(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { runModel(t, 1, script) })
	}
}

func (m *model) runRandomAction(random *rand.Rand) {
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(limit.Milliseconds())) * time.Millisecond
	}
	actions := []func(){
		m.writeCells, m.writeCells, m.recordInstant, m.recordInstant, m.splitAndMerge, m.compactTable, m.restartOwner, m.repairClocks, m.createTable,
		func() { m.waitFor(drawDuration(2 * time.Minute)) },
		func() { m.stepClocks(drawDuration(4*time.Minute) - 2*time.Minute) },
		func() {
			m.freezeExpiry(random.IntN(2) == 0, func() { m.waitFor(drawDuration(90 * time.Second)); m.recordInstant() })
		},
	}
	if m.isFrozen {
		actions = append(actions, m.confirmTime, m.correctClocks)
	}
	actions[random.IntN(len(actions))]()
}

func TestSeededSequences(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runModel(t, seed, func(m *model) {
				random := rand.New(rand.NewPCG(seed, 0))
				m.writeCells()
				for range 20 {
					m.runRandomAction(random)
				}
			})
		})
	}
}
