package region

import (
	"math/rand/v2"
	"sync/atomic"
)

// writeLoad is a region's part in filling the memtables.
type writeLoad struct {
	// recentBytes decays with the bytes that the server writes, not with time, so a
	// table stays heavy while its writes are refused.
	recentBytes atomic.Int64
	// isLight is set if the region's table has written under half as much as the heaviest.
	isLight atomic.Bool
}

// addWriteLoad counts a logged record.
func (r *Region) addWriteLoad(recordBytes int64) {
	r.writeLoad.recentBytes.Add(recordBytes)
	if largest := &r.engine.largestRecordBytes; recordBytes > largeCellsBytes && recordBytes > largest.Load() {
		largest.Store(recordBytes)
	}
}

// classifyTables updates the writeLoad of regions.
func (e *Engine) classifyTables(regions []*Region) {
	if e.memtableBytes.Load() < e.getBudget(flushPercent) {
		e.largestRecordBytes.Store(0)
	}
	bytesByTable, largestLoadBytes := map[uint64]int64{}, int64(0)
	for _, r := range regions {
		bytesByTable[r.tableID] += r.writeLoad.recentBytes.Load()
		largestLoadBytes = max(largestLoadBytes, bytesByTable[r.tableID])
	}
	for _, r := range regions {
		r.writeLoad.isLight.Store(bytesByTable[r.tableID] < largestLoadBytes/2)
		if largestLoadBytes > e.getBudget(memtablePercent) {
			r.writeLoad.recentBytes.Add(-r.writeLoad.recentBytes.Load() / 2)
		}
	}
}

// shouldRefuseWrite applies back-pressure, at random so that it rises smoothly. It
// reaches a light table only when every write of the heavy ones is refused, and not
// because their last one was large.
func (r *Region) shouldRefuseWrite() bool {
	e := r.engine
	startBytes, endBytes := e.getBudget(refusalPercent), e.getBudget(memtablePercent)
	if r.writeLoad.isLight.Load() {
		overshootBytes := e.largestRecordBytes.Load()
		startBytes, endBytes = endBytes+overshootBytes, e.getBudget(lightTablePercent)+overshootBytes
	}
	usedBytes := e.memtableBytes.Load() + max(e.requestBytes.Load()-e.getBudget(requestPercent), 0)
	return usedBytes > startBytes && rand.Int64N(endBytes-startBytes+1) < usedBytes-startBytes
}
