package dedup

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Request identifies a write.
type Request struct {
	ID row.RequestID
	// Key is nil unless the write is a mutation of that row.
	Key []byte
	// IsGenerated is set if a client generated ID for a batch, so that no other row has it.
	// IsSequential is set if it also follows the previous one; see row.RequestID.IsSuccessorOf.
	IsGenerated, IsSequential bool
}

// Lookup is what a Table knows of a Request.
type Lookup struct {
	// StoredID is the id under which the write was applied, or is to be added.
	StoredID  row.RequestID
	IsApplied bool
	Result    Result
}

// FindRequest returns a StaleRequestError if it cannot tell whether the write has applied, or has lost its result.
func (t *Table) FindRequest(request Request, now int64, window time.Duration, results *ResultStore) (Lookup, error) {
	found, err := t.findEitherForm(request, now, window)
	if found.IsApplied {
		var isLoaded bool
		if found.Result, isLoaded = results.loadResult(found.StoredID, found.Result); !isLoaded {
			return Lookup{}, &StaleRequestError{RegionTime: now}
		}
	}
	return found, err
}

// A caller may give one id to several rows, so a mutation's id is stored bound to its row.
// A sequential id is unique, and stays unbound to share a bitmap. An earlier attempt of a
// generated id may have been stored in either form.
func (t *Table) findEitherForm(request Request, now int64, window time.Duration) (Lookup, error) {
	t.FollowTime(now)
	id, boundID := request.ID, bindToRow(request.ID, request.Key)
	if result, isApplied := t.getResult(boundID); isApplied {
		return Lookup{boundID, true, result}, nil
	}
	result, isApplied, err := t.FindResult(id, now)
	switch {
	// Before cluster version 3 every id was stored unbound, so this one may be that of another row.
	case isApplied && request.Key != nil && !request.IsGenerated:
		return Lookup{}, &StaleRequestError{RegionTime: now}
	case isApplied:
		return Lookup{id, true, result}, nil
	// A client replaces a refused sequential id by one that the next owner knows too.
	case err != nil && (request.IsSequential || !t.isUnusedTime(id.GetIssueTime(), now, window)):
		return Lookup{}, err
	// An id stays in memory until cluster time has passed it, so a shorter window also limits its lead.
	case window == MinWindow:
		if err := t.checkLead(id.GetIssueTime(), now, window); err != nil {
			return Lookup{}, err
		}
	}
	if request.Key != nil && !request.IsSequential {
		id = boundID
	}
	return Lookup{StoredID: id}, nil
}
