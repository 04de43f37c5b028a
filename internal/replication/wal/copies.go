package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	inspectTimeout = 2 * time.Second
	// A copy may take copyTimeout plus its transfer at minCopyBytesPerSecond.
	copyTimeout           = 3 * time.Second
	minCopyBytesPerSecond = 4 << 20
)

// copySet is what the servers hold of one log, as far as they have answered.
// Recovery and repair use it to bring ranges to three copies.
type copySet struct {
	Environment
	incarnation uint64
	inventories map[uint64]knownInventory
	// failures holds the servers that receive no further copies.
	failures map[uint64]error
	// isRepair is unset in a recovery, which is not throttled.
	isRepair    bool
	copiedBytes uint64
}

// knownInventory is what a server has reported, and what has been copied to it.
type knownInventory struct {
	logstore.Inventory
	// isReported is unset if only copies have created the inventory. The server may then hold other records too.
	isReported bool
}

func newCopySet(environment Environment, incarnation uint64) *copySet {
	return &copySet{
		Environment: environment, incarnation: incarnation,
		inventories: map[uint64]knownInventory{}, failures: map[uint64]error{},
	}
}

type inspection struct {
	serverID  uint64
	inventory knownInventory
	err       error
}

// startInspections asks the servers in parallel. Each sends one result.
func (c *copySet) startInspections(ctx context.Context, serverIDs []uint64, seal bool) <-chan inspection {
	results := make(chan inspection, len(serverIDs))
	hasSurrendered := c.HasSurrendered != nil && c.HasSurrendered(c.incarnation)
	for _, serverID := range serverIDs {
		go func() {
			timeout := inspectTimeout
			if c.Directory.GetServer(serverID).GetLive() {
				timeout = max(timeout, c.LiveInspectTimeout)
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			result := inspection{serverID: serverID, inventory: knownInventory{isReported: true}}
			var client *rpc.Client
			client, result.err = c.getClient(serverID)
			if result.err == nil {
				result.inventory.Inventory, result.err = logstore.InspectLog(ctx, client,
					&pb.InspectLogRequest{ServerId: serverID, Incarnation: c.incarnation, Seal: seal, HasSurrendered: hasSurrendered})
			}
			results <- result
		}()
	}
	return results
}

func (c *copySet) addInspection(result inspection) {
	if result.err != nil {
		c.failures[result.serverID] = result.err
	} else {
		c.inventories[result.serverID] = result.inventory
	}
}

// inspectSegments collects the inventories of the segments' live servers.
func (c *copySet) inspectSegments(ctx context.Context, segments []*pb.ClosedSegment) {
	serverIDs := slices.DeleteFunc(listServerIDs(segments, nil), func(serverID uint64) bool {
		return !c.Directory.GetServer(serverID).GetLive()
	})
	results := c.startInspections(ctx, serverIDs, false)
	for range serverIDs {
		c.addInspection(<-results)
	}
}

func (c *copySet) hasAnswered(serverID uint64) bool { return c.inventories[serverID].isReported }

// listKnownServers returns the servers that have answered, or received a copy.
func (c *copySet) listKnownServers() []uint64 { return slices.Sorted(maps.Keys(c.inventories)) }

// listHolders returns those of serverIDs that have an intact copy of span.
func (c *copySet) listHolders(serverIDs []uint64, span logstore.Range) []uint64 {
	return slices.DeleteFunc(slices.Clone(serverIDs), func(serverID uint64) bool {
		return !c.inventories[serverID].Intact.ContainsRange(span)
	})
}

func (c *copySet) countLiveMachines(serverIDs []uint64) int {
	servers := make([]*pb.Server, len(serverIDs))
	for index, serverID := range serverIDs {
		servers[index] = cmp.Or(c.Directory.GetServer(serverID), &pb.Server{})
	}
	return placement.CountMachines(servers, func(*pb.Server) bool { return true })
}

// listSources returns the servers that have synced the record at position.
func (c *copySet) listSources(position uint64) []uint64 {
	return slices.DeleteFunc(c.listKnownServers(), func(serverID uint64) bool {
		return c.inventories[serverID].Synced.FindGap(position) == position
	})
}

func (c *copySet) uniteSyncedRanges(serverIDs []uint64) logstore.RangeSet {
	var ranges []logstore.Range
	for _, serverID := range serverIDs {
		ranges = append(ranges, c.inventories[serverID].Synced...)
	}
	return logstore.UniteRanges(ranges)
}

// findGap returns the first position at or above position that no server has synced.
func (c *copySet) findGap(position uint64) uint64 {
	return c.uniteSyncedRanges(c.listKnownServers()).FindGap(position)
}

// selectTargets returns up to three live servers on distinct machines, if possible of
// preferred. A recovery accepts a shared rack rather than wait for a server that may be silent.
func (c *copySet) selectTargets(preferred []uint64, seed uint64, isExcluded func(serverID uint64) bool) []uint64 {
	return c.newRing().PlaceReplicas(placement.Request{
		CurrentIDs: preferred, IsExcluded: isExcluded, IsLogSegment: true, Seed: seed,
		IsSuspected: func(serverID uint64) bool { return !c.isRepair && !slices.Contains(preferred, serverID) },
	}).ServerIDs
}

func (e Environment) newRing() *placement.Ring { return placement.NewRing(e.Directory.ListServers()) }

func placeClosedSegment(ring *placement.Ring, serverIDs []uint64) placement.Placement {
	return ring.PlaceReplicas(placement.Request{CurrentIDs: serverIDs, IsLogSegment: true})
}

// replicateRange copies span until three machines have it, or all that can, and
// returns their servers. An *AwaitError means that a record is unreadable.
func (c *copySet) replicateRange(ctx context.Context, span logstore.Range, preferred []uint64) ([]uint64, error) {
	class := background.ClassRepair
	if len(c.listHolders(preferred, span)) <= 1 {
		class = background.ClassLastCopy
	}
	for {
		targets := c.selectTargets(preferred, span.Start, func(serverID uint64) bool { return c.failures[serverID] != nil })
		position := span.End
		for _, serverID := range targets {
			position = min(position, c.inventories[serverID].Intact.FindGap(span.Start))
		}
		if position == span.End {
			return targets, ctx.Err()
		}
		request := &pb.ReadLogRequest{Incarnation: c.incarnation, StartPosition: position, EndPosition: span.End}
		response, _, err := c.readChunk(ctx, logstore.ReadLogPooled, c.listSources(position), request)
		if err != nil {
			return nil, err
		}
		c.copyChunk(ctx, class, targets, position, response.Records)
		bytesutil.ReleaseBuffer(response.Records)
	}
}

// copyChunk copies records until a target fails. A copy shares its target's connection and sync with
// the writes of clients, so an ordinary repair sends no more than a batch at once. See journal/calm-stalls.md.
func (c *copySet) copyChunk(ctx context.Context, class background.Class, targets []uint64, position uint64, records []byte) {
	if !c.isRepair {
		c.copyRecords(ctx, targets, position, records)
		return
	}
	hasFailed := func(serverID uint64) bool { return c.failures[serverID] != nil }
	for len(records) > 0 {
		part := logstore.CutRecords(records, fullBatchBytes)
		if class == background.ClassLastCopy || len(part) == 0 { // What does not decode fails the copy.
			part = records
		}
		c.copyRecords(ctx, targets, position, part)
		if c.Background.AcquireBytes(ctx, class, len(part)) != nil || slices.ContainsFunc(targets, hasFailed) {
			return // The caller selects other targets, and its next read checks ctx.
		}
		position, records = position+uint64(len(part)), records[len(part):]
	}
}

// uniteServerIDs returns a segment's servers after a replication to holders.
// Unless isComplete, the previous servers stay listed: they may return with
// their copies. An unchanged set keeps its order.
func uniteServerIDs(holders, previous []uint64, isComplete bool) []uint64 {
	united := slices.DeleteFunc(slices.Clone(previous), func(serverID uint64) bool {
		return isComplete && !slices.Contains(holders, serverID)
	})
	for _, serverID := range holders {
		if !slices.Contains(united, serverID) {
			united = append(united, serverID)
		}
	}
	return united
}

// copyRecords sends each target the records that it lacks, in parallel.
func (c *copySet) copyRecords(ctx context.Context, targets []uint64, position uint64, records []byte) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout+time.Duration(len(records))*time.Second/minCopyBytesPerSecond)
	defer cancel()
	span := logstore.Range{Start: position, End: position + uint64(len(records))}
	results := make([]inspection, len(targets))
	var copies sync.WaitGroup
	for index, serverID := range targets {
		result := &results[index]
		*result = inspection{serverID: serverID, inventory: c.inventories[serverID]}
		gap := result.inventory.Intact.FindGap(span.Start)
		if gap >= span.End {
			continue
		}
		c.copiedBytes += span.End - gap
		copies.Go(func() {
			result.err = c.sendCopy(ctx, serverID, &result.inventory.Inventory, gap, records[gap-span.Start:])
		})
	}
	copies.Wait()
	for _, result := range results {
		c.addInspection(result)
	}
}

// sendCopy adds the records to inventory if it succeeds. It addresses the
// process that reported inventory, whose other ranges the caller relies on.
func (c *copySet) sendCopy(ctx context.Context, serverID uint64, inventory *logstore.Inventory, position uint64, records []byte) error {
	client, err := c.getClient(serverID)
	if err != nil {
		return err
	}
	if inventory.ProcessID == 0 {
		inventory.ProcessID = c.Directory.GetServer(serverID).GetProcessId()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		c.waitForDeparture(ctx, serverID)
	}()
	if err := logstore.CallAppend(ctx, client, logstore.AppendRequest{
		Mode: logstore.AppendCopy, ProcessID: inventory.ProcessID, Incarnation: c.incarnation, Position: position, Records: records,
	}); err != nil {
		return fmt.Errorf("copy log %d to server %d: %w", c.incarnation, serverID, err)
	}
	added := logstore.Range{Start: position, End: position + uint64(len(records))}
	inventory.Intact = logstore.UniteRanges(append(slices.Clone(inventory.Intact), added))
	inventory.Synced = logstore.UniteRanges(append(slices.Clone(inventory.Synced), added))
	return nil
}

// waitForDeparture returns when serverID is not live, or ctx ends. A silent machine is
// fenced sooner than a call to it times out.
func (e Environment) waitForDeparture(ctx context.Context, serverID uint64) {
	for ctx.Err() == nil {
		changed := e.Directory.WatchServers()
		if !e.Directory.GetServer(serverID).GetLive() {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (c *copySet) newAwaitError(serverIDs []uint64) error {
	return c.newAbsenceError(serverIDs, nil)
}

// newAbsenceError is newAwaitError for records that those of serverIDs among lackingIDs have answered without.
func (c *copySet) newAbsenceError(serverIDs, lackingIDs []uint64) error {
	lackingIDs = slices.DeleteFunc(slices.Clone(serverIDs), func(serverID uint64) bool { return !slices.Contains(lackingIDs, serverID) })
	return &AwaitError{Incarnation: c.incarnation, ServerIDs: slices.Clone(serverIDs), LackingIDs: lackingIDs, Cause: c.joinFailures(serverIDs)}
}

func (c *copySet) joinFailures(serverIDs []uint64) (err error) {
	for _, serverID := range serverIDs {
		err = errors.Join(err, c.failures[serverID])
	}
	return err
}
