package dedup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// claimMark is the state of a row.Claim after a step, and ends that step's result. Earlier releases store and ignore it.
type claimMark struct {
	// GatewayID is zero if the claim blocks its own gateway too.
	CallHash, GatewayID, AttemptID uint64
	// ConsumedID is the AttemptID of the blocker that a release includes, or zero. row.ClaimAbandonUnknown
	// replaces a zero with AttemptID, so an abandoned claim has zero only if no write is left to apply.
	ConsumedID uint64
	// OpenTime and StepTime are those of the first and the latest step. The caller was
	// waiting after LiveTime, unless that is OpenTime. A release zeroes all, and row.ClaimAbandon only OpenTime.
	OpenTime, LiveTime, StepTime int64
}

const (
	claimMarkBytes         = 7 * 8
	claimMarkedResultBytes = markedResultPrefix + claimMarkBytes
	// openClaimBytes estimates the memory of an entry of Table.openClaims.
	openClaimBytes = 128
	// Without memory pressure, an owner keeps the open claims of minKeptHashCount hashes beyond the window.
	minKeptHashCount = 1024
	// maxStoredClaimCount of those claims are in the manifest. As many hashes outlast memory pressure.
	maxStoredClaimCount = 64
)

var errClaimTimeout = errors.New("this call or an equal one of another gateway has no confirmed reply")

// openClaim is the latest mark of a claim that is not released.
type openClaim struct {
	claimMark
	bucketNumber int64
}

// isIgnoredBy implements row.ClaimVerifyOthers. A claim that has consumed a blocker stands for that one's writes too.
func (m *claimMark) isIgnoredBy(claim row.Claim) bool {
	origin := m.AttemptID & row.ClaimOriginMask
	return claim.Step == row.ClaimVerifyOthers && (m.ConsumedID == 0 || m.ConsumedID == m.AttemptID) &&
		(origin == claim.AttemptID&row.ClaimOriginMask || origin == claim.GatewayID&row.ClaimOriginMask)
}

func decodeClaimMark(encoded []byte) (mark claimMark) {
	_, _ = binary.Decode(encoded[len(encoded)-claimMarkBytes:], binary.BigEndian, &mark) // The caller has checked the size.
	return mark
}

// indexClaimMark ignores a result without a claim mark.
func (t *Table) indexClaimMark(bucket *timeBucket, result []byte) {
	if !isResultWithoutCells(result, claimMarkedResultBytes) {
		return
	}
	if bucket.claimGateways == nil {
		bucket.claimGateways = map[uint64]uint64{}
	}
	mark := decodeClaimMark(result)
	if bucket.hasOtherGateway(mark.CallHash, mark.GatewayID) {
		bucket.claimGateways[mark.CallHash] = 0
	} else {
		bucket.claimGateways[mark.CallHash] = mark.GatewayID
	}
	if t.openClaims != nil {
		t.updateOpenClaims(openClaim{mark, bucket.number})
	}
}

func (b *timeBucket) hasOtherGateway(callHash, gatewayID uint64) bool {
	storedID, exists := b.claimGateways[callHash]
	return exists && storedID != gatewayID
}

func (t *Table) updateOpenClaims(step openClaim) {
	t.deleteOpenClaims(step.CallHash, func(open openClaim) bool {
		return open.AttemptID == step.AttemptID || open.AttemptID == step.ConsumedID
	})
	if step.StepTime != 0 {
		t.openClaims[step.CallHash] = append(t.openClaims[step.CallHash], step)
	}
}

func (t *Table) deleteOpenClaims(callHash uint64, isDeleted func(openClaim) bool) {
	if t.openClaims[callHash] = slices.DeleteFunc(t.openClaims[callHash], isDeleted); len(t.openClaims[callHash]) == 0 {
		delete(t.openClaims, callHash)
	}
}

// buildOpenClaims sorts the marks, because files are loaded in any order.
func (t *Table) buildOpenClaims() {
	steps := t.inheritedClaims
	releasedIDs := map[uint64]bool{}
	for _, bucket := range t.buckets {
		for _, span := range bucket.resultSpans {
			if result := bucket.results[span[0]:span[1]]; isResultWithoutCells(result, claimMarkedResultBytes) {
				if mark := decodeClaimMark(result); mark.StepTime == 0 {
					releasedIDs[mark.AttemptID], releasedIDs[mark.ConsumedID] = true, true
				} else {
					steps = append(steps, openClaim{mark, bucket.number})
				}
			}
		}
	}
	steps = slices.DeleteFunc(steps, func(step openClaim) bool { return releasedIDs[step.AttemptID] })
	slices.SortFunc(steps, func(a, b openClaim) int { return cmp.Compare(a.StepTime, b.StepTime) })
	t.openClaims, t.inheritedClaims = map[uint64][]openClaim{}, nil
	for _, step := range steps {
		t.updateOpenClaims(step)
	}
}

// listExpiredClaims returns the newest maxCount open claims whose bucket starts below floor.
func (t *Table) listExpiredClaims(floor int64, maxCount int) (expired []openClaim) {
	for _, claims := range t.openClaims {
		for _, open := range claims {
			if open.bucketNumber<<bucketTimeBits < floor {
				expired = append(expired, open)
			}
		}
	}
	slices.SortFunc(expired, func(a, b openClaim) int {
		return cmp.Or(cmp.Compare(b.StepTime, a.StepTime), cmp.Compare(a.AttemptID, b.AttemptID))
	})
	return expired[:min(len(expired), maxCount)]
}

// inheritClaims applies added and the marks of buckets to inheritedClaims.
func (t *Table) inheritClaims(added []openClaim, buckets ...*timeBucket) {
	replayed := Table{inheritedClaims: append(t.inheritedClaims, added...), buckets: buckets}
	replayed.buildOpenClaims()
	t.inheritedClaims = replayed.listExpiredClaims(math.MaxInt64, minKeptHashCount)
}

// EncodeExpiredClaims returns the OpenClaims of a manifest with the table's horizon.
func (t *Table) EncodeExpiredClaims() []byte { return t.encodeClaimsBelow(t.Floor) }

// EncodeClaimsForMerge is EncodeExpiredClaims for the highest floor that a neighbor can have at the cluster time now.
func (t *Table) EncodeClaimsForMerge(now int64) []byte {
	return t.encodeClaimsBelow(max(t.Floor, now-MinWindow.Microseconds()))
}

func (t *Table) encodeClaimsBelow(floor int64) (encoded []byte) {
	hasMarks := func(bucket *timeBucket) bool {
		return bucket.number<<bucketTimeBits < floor && len(bucket.claimGateways) > 0
	}
	if t.openClaims == nil && (len(t.inheritedClaims) > 0 || slices.ContainsFunc(t.buckets, hasMarks)) {
		t.buildOpenClaims()
	}
	for _, open := range t.listExpiredClaims(floor, maxStoredClaimCount) {
		encoded, _ = binary.Append(encoded, binary.BigEndian, open.claimMark) // Every field has a fixed size.
	}
	return encoded
}

// AddExpiredClaims adds the OpenClaims of a manifest. It must precede EvaluateClaim and EncodeExpiredClaims.
func (t *Table) AddExpiredClaims(encoded []byte) {
	// A standby adds its manifest again at a takeover, and may have forgotten a claim's release by then.
	if bytes.Equal(encoded, t.manifestClaims) {
		return
	}
	t.manifestClaims = encoded
	var added []openClaim
	for ; len(encoded) >= claimMarkBytes; encoded = encoded[claimMarkBytes:] {
		added = append(added, openClaim{claimMark: decodeClaimMark(encoded[:claimMarkBytes])})
	}
	t.inheritClaims(added)
}

// expireOpenClaims deletes the excess among those whose bucket is forgotten, and returns the memory of the rest.
func (t *Table) expireOpenClaims(window time.Duration) (sizeBytes int64) {
	keptCount := minKeptHashCount
	if window < Window {
		keptCount = maxStoredClaimCount
	}
	if len(t.inheritedClaims) > keptCount {
		t.inheritedClaims = slices.Clone(t.inheritedClaims[:keptCount])
	}
	sizeBytes = int64(len(t.inheritedClaims) * openClaimBytes)
	for callHash := range t.openClaims {
		t.deleteOpenClaims(callHash, func(open openClaim) bool {
			_, exists := t.findBucket(idGroup{issueTime: open.bucketNumber << bucketTimeBits})
			return !exists && len(t.openClaims) > keptCount
		})
		sizeBytes += int64(len(t.openClaims[callHash]) * openClaimBytes)
	}
	return sizeBytes
}

// HasOpenClaim reports whether another gateway process has not released a claim with the CallHash of claim.
func (t *Table) HasOpenClaim(claim row.Claim) bool {
	if t.openClaims == nil {
		t.buildOpenClaims()
	}
	return slices.ContainsFunc(t.openClaims[claim.CallHash], func(open openClaim) bool {
		return (open.AttemptID^claim.AttemptID)&row.ClaimOriginMask != 0
	})
}

// EvaluateClaim returns the result of a step at the region's timestamp, or its rejection. The step takes effect by AddEntry.
func (t *Table) EvaluateClaim(claim row.Claim, timestamp int64) (result []byte, rejection error) {
	if t.openClaims == nil {
		t.buildOpenClaims()
	}
	var own, blocker claimMark
	mayStillWrite := false
	for _, open := range t.openClaims[claim.CallHash] {
		timestamp = max(timestamp, open.StepTime+1) // A clock repair lowers the region's clock.
		if open.AttemptID == claim.AttemptID {
			own = open.claimMark
		}
	}
	for _, open := range t.openClaims[claim.CallHash] { // They ascend by StepTime.
		if open.GatewayID == claim.GatewayID || open.LiveTime >= own.OpenTime {
			continue
		}
		mayStillWrite = mayStillWrite || (open.OpenTime != 0 || open.ConsumedID != 0) && !open.isIgnoredBy(claim)
		if blocker.AttemptID == 0 || open.OpenTime == 0 {
			blocker = open.claimMark
		}
	}
	release := claimMark{CallHash: claim.CallHash, GatewayID: claim.GatewayID, AttemptID: claim.AttemptID, ConsumedID: own.ConsumedID}
	mark, hasBlocker, isMatch := own, blocker.AttemptID != 0, false
	mark.StepTime = timestamp
	switch {
	case claim.Step == row.ClaimOpen:
		mark = release
		mark.OpenTime, mark.LiveTime, mark.StepTime = timestamp, timestamp, timestamp
		isMatch = !slices.ContainsFunc(t.buckets, func(bucket *timeBucket) bool { return bucket.hasOtherGateway(claim.CallHash, claim.GatewayID) }) &&
			!slices.ContainsFunc(t.openClaims[claim.CallHash], func(open openClaim) bool { return open.GatewayID != claim.GatewayID })
	case claim.Step == row.ClaimRenew:
		if own.OpenTime == 0 || hasBlocker && (blocker.OpenTime == 0 || timestamp-blocker.StepTime > row.ClaimTimeout.Microseconds()) {
			return nil, errClaimTimeout
		}
		if own.GatewayID != 0 { // A delayed renewal may follow row.ClaimConsume.
			mark.LiveTime, isMatch = own.StepTime, !hasBlocker
		}
	case claim.Step == row.ClaimConsume && hasBlocker:
		mark.GatewayID, mark.LiveTime, mark.ConsumedID, isMatch = 0, blocker.LiveTime, blocker.AttemptID, true
	case claim.Step == row.ClaimAbandon && own.AttemptID != 0:
		mark.GatewayID, mark.OpenTime = 0, 0
	case claim.Step == row.ClaimAbandonUnknown && own.AttemptID != 0:
		mark.GatewayID, mark.OpenTime, mark.ConsumedID = 0, 0, cmp.Or(own.ConsumedID, own.AttemptID)
	case (claim.Step == row.ClaimVerify || claim.Step == row.ClaimVerifyOthers) && own.AttemptID != 0:
		isMatch = !mayStillWrite
	default:
		mark = release
	}
	return binary.Append((&row.Result{Matched: isMatch}).Append(make([]byte, 1, claimMarkedResultBytes)), binary.BigEndian, mark)
}
