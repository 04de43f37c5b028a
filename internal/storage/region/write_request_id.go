package region

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// findRequest returns the id under which the write was applied, or is to be logged. The caller holds the mutex.
//
// A caller may give one id to several rows, so a mutation's id is stored bound to its row.
// A sequential id is unique, and stays unbound to share a bitmap. An earlier attempt of a
// generated id may have been stored in either form.
func (r *Region) findRequest(executed *write, now int64) (storedID row.RequestID, result encodedResult, isApplied bool, err error) {
	table, storedID, boundID := &r.requestIDs, executed.id, dedup.BindToRow(executed.id, executed.key)
	table.FollowTime(now)
	if result, isApplied = table.GetResult(boundID); isApplied {
		return boundID, result, true, nil
	}
	window := r.engine.selectRequestWindow(r.engine.memory.requestIDs.Load())
	result, isApplied, err = table.FindResult(storedID, now)
	// A client replaces a refused sequential id by one that the next owner knows too.
	if err != nil && !executed.hasSequentialID && table.IsUnusedTime(storedID.GetIssueTime(), now, window) {
		err = nil
	}
	// Before cluster version 3 every id was stored unbound, so this one may be that of another row.
	if isApplied && executed.mutation != nil && !executed.hasGeneratedID {
		return storedID, nil, false, &dedup.StaleRequestError{RegionTime: now}
	}
	if isApplied || err != nil {
		return storedID, result, isApplied, err
	}
	// An id stays in memory until cluster time has passed it, so a shorter window also limits its lead.
	if window == dedup.MinWindow {
		err = table.CheckLead(storedID.GetIssueTime(), now, window)
	}
	if executed.mutation != nil && !executed.hasSequentialID {
		storedID = boundID
	}
	return storedID, nil, false, err
}
