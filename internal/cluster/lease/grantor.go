package lease

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// localReadHedgeDelay is when a confirmation also reads through the other coordinators. A member with a slow disk applies a fence many syncs late.
const localReadHedgeDelay = 500 * time.Millisecond

// GrantorConfig configures a Grantor.
type GrantorConfig struct {
	// HasCluster, unless nil, reports whether the coordinator knows its cluster's id.
	HasCluster func() bool
	// Slot is the coordinator's index in the list of SlotCount coordinators.
	Slot      int
	SlotCount int
	// Coordinator supplies PeerAddress and MachineId. Two processes with the
	// same pair must never run at once.
	Coordinator *pb.Coordinator
	// Metastore should be a metastore.Remote, so that the grantor works while
	// the local metastore member rejoins.
	Metastore metastore.KV
	// LocalMember answers the reads of confirmations, which a Remote may send to the silent
	// rack. The majority that has committed a fence can also confirm its expiry.
	LocalMember metastore.KV
	// ReadClock supplies the clock reading of each grant. It must not block.
	ReadClock func() *pb.ClockReading
	// RecordServerClock, if set, receives the wall clock of each heartbeat that is granted. It must not block.
	RecordServerClock func(processID uint64, wallMicroseconds int64)
	Logger            *slog.Logger
}

// Grantor is a coordinator's part of the protocol, for one of a fixed number of slots. It
// grants leases from memory, suspects lessees and confirms expiries.
type Grantor struct {
	config          GrantorConfig
	processID       uint64
	slot            *pb.GrantorSlot
	refreshRequests chan struct{}

	mutex sync.Mutex
	// grantees holds the allow-list, and former members until their grants expire.
	grantees        map[uint64]*coordinatorGrantee
	liveCountByRack map[string]int
	deferred        []deferredHeartbeat
	// refreshTime and refreshUptime are when the last successful refresh began.
	refreshTime   time.Time
	refreshUptime time.Duration
	// inheritedExpiry bounds the grants of the slot's earlier processes.
	inheritedExpiry time.Time
	heartbeatTime   time.Time
	report          *pb.SuspicionReport // immutable
	suspectsChanged syncutil.Broadcast
}

// coordinatorGrantee is a grantor's state for one incarnation.
type coordinatorGrantee struct {
	// record is that of metastore.Store.ListLive.
	record *pb.Server
	// expiry is the end of the last grant.
	expiry        time.Time
	isFenced      bool
	isSurrendered bool
	// silence grows only while the grantor runs, so its own pause adds nothing.
	silence time.Duration
	// hasReplicaLease and accused are those of the latest heartbeat.
	hasReplicaLease bool
	accused         []uint64
}

// NewGrantor returns a grantor that grants once Run has read the metastore.
func NewGrantor(config GrantorConfig) *Grantor {
	slot := &pb.GrantorSlot{Index: uint32(config.Slot), Count: uint32(config.SlotCount)}
	return &Grantor{
		config:          config,
		processID:       rand.Uint64(),
		slot:            slot,
		refreshRequests: make(chan struct{}, 1),
		grantees:        map[uint64]*coordinatorGrantee{},
		report:          &pb.SuspicionReport{Slot: slot, Version: rand.Uint64()},
	}
}

// Register adds the grantor's methods to a coordinator's peer port.
func (g *Grantor) Register(server *rpc.Server) {
	server.Handle(heartbeatMethod, g.handleHeartbeat)
	pollSuspectsProcedure.Handle(server, g.pollSuspects)
	confirmExpiryProcedure.Handle(server, g.confirmExpiry)
}

// Run follows the metastore and watches the lessees until ctx ends or another process
// claims the slot. It returns the cause.
func (g *Grantor) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	checks.Go(func() { g.measureSilence(ctx) })
	err := g.followMetastore(ctx)
	g.mutex.Lock()
	g.refreshTime = time.Time{}
	g.mutex.Unlock()
	return err
}

func (g *Grantor) handleHeartbeat(call *rpc.Call) {
	heartbeat := &pb.Heartbeat{}
	if err := proto.Unmarshal(call.Payload, heartbeat); err != nil {
		call.ReplyError(rpc.Errorf(rpc.CodeInvalid, "decode heartbeat: %w", err))
		return
	}
	// A refusal ends the caller's lease. A new metastore would refuse the servers of any other cluster.
	if g.config.HasCluster != nil && !g.config.HasCluster() {
		call.ReplyError(rpc.Errorf(rpc.CodeUnavailable, "coordinator %s does not know its cluster yet", g.config.Coordinator.Name))
		return
	}
	g.mutex.Lock()
	if g.grantees[heartbeat.Incarnation] == nil && len(g.deferred) < maxDeferredHeartbeatCount {
		g.deferred = append(g.deferred, deferredHeartbeat{heartbeat, call.Detach()})
		syncutil.SendSignal(g.refreshRequests)
		g.mutex.Unlock()
		return
	}
	grant, err := g.answerHeartbeat(heartbeat)
	g.mutex.Unlock()
	if err != nil {
		call.ReplyError(err)
	} else {
		call.Reply(encodeMessage(grant))
	}
}

// answerHeartbeat requires the mutex.
func (g *Grantor) answerHeartbeat(heartbeat *pb.Heartbeat) (*pb.Grant, error) {
	now, grantee := time.Now(), g.grantees[heartbeat.Incarnation]
	switch {
	case grantee == nil:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "incarnation %d awaits a read of the metastore", heartbeat.Incarnation)
	case grantee.record.Incarnation == 0:
		return &pb.Grant{Slot: g.slot}, nil // It is known only from the confirmation of its expiry.
	case grantee.record.ProcessId != heartbeat.ProcessId:
		return nil, rpc.Errorf(rpc.CodeInvalid, "incarnation %d: processID=%d, expected %d",
			heartbeat.Incarnation, heartbeat.ProcessId, grantee.record.ProcessId)
	case heartbeat.Surrender:
		grantee.isSurrendered, grantee.isFenced = true, true
	}
	duration := maxCoordinatorLease
	if heartbeat.LeaseNanoseconds != nil {
		duration = min(time.Duration(*heartbeat.LeaseNanoseconds), maxCoordinatorLease)
	}
	g.heartbeatTime, grantee.silence, grantee.hasReplicaLease = now, 0, duration == 0
	if heartbeat.Surrender || !slices.Equal(grantee.accused, heartbeat.AccusedIncarnations) {
		grantee.accused = heartbeat.AccusedIncarnations
		g.updateSuspects()
	}
	switch {
	case grantee.isFenced:
		return &pb.Grant{Slot: g.slot}, nil
	case g.refreshTime.IsZero() || clock.GetUptime()-g.refreshUptime >= membershipTimeout:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "grantor has not read the metastore for %v", membershipTimeout)
	}
	if g.config.RecordServerClock != nil {
		g.config.RecordServerClock(heartbeat.ProcessId, heartbeat.WallMicroseconds)
	}
	duration = max(duration, time.Nanosecond) // Zero would mean a fence.
	// An earlier grant may be longer.
	grantee.expiry = now.Add(max(duration, grantee.expiry.Sub(now)))
	return &pb.Grant{Slot: g.slot, LeaseNanoseconds: int64(duration), Clock: g.config.ReadClock()}, nil
}

// confirmExpiry replies when no grant of this slot to the incarnations is or
// can become valid.
func (g *Grantor) confirmExpiry(ctx context.Context, request *pb.IncarnationList) (*pb.GrantorSlot, error) {
	g.mutex.Lock()
	isRunning := !g.refreshTime.IsZero()
	txn := &metastore.Txn{Reads: []string{g.getClaimKey()}}
	for _, incarnation := range request.Incarnations {
		// A refresh that began before the fence must not add the incarnation.
		grantee := cmp.Or(g.grantees[incarnation], &coordinatorGrantee{record: &pb.Server{}})
		grantee.isFenced, g.grantees[incarnation] = true, grantee
		txn.Reads = append(txn.Reads, metastore.RequireLive(incarnation).Key)
	}
	g.mutex.Unlock()
	if !isRunning {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "grantor has not claimed slot %d", g.config.Slot)
	}

	// The read proves that the fence precedes any claim by a replacement,
	// which therefore never grants to these incarnations.
	result, err := syncutil.CallHedged(ctx, localReadHedgeDelay,
		func(ctx context.Context) (*metastore.TxnResult, error) {
			return metastore.CommitTxn(ctx, g.config.LocalMember, txn)
		},
		func(ctx context.Context) (*metastore.TxnResult, error) {
			return metastore.CommitTxn(ctx, g.config.Metastore, txn)
		})
	if err != nil {
		return nil, err
	}
	if claim := (&pb.SlotClaim{}); metastore.DecodeValue(result.Entries[0], claim) != nil || claim.ProcessId != g.processID {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "a process at %s claimed slot %d", claim.PeerAddress, g.config.Slot)
	}
	for index, incarnation := range request.Incarnations {
		if result.Entries[1+index].Revision != 0 {
			return nil, rpc.Errorf(rpc.CodeConflict, "incarnation %d is not fenced in the metastore", incarnation)
		}
	}
	if !clock.Sleep(ctx, time.Until(g.getLastExpiry(request.Incarnations))) {
		return nil, ctx.Err()
	}
	return g.slot, nil
}

func (g *Grantor) getLastExpiry(incarnations []uint64) (lastExpiry time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, incarnation := range incarnations {
		expiry, grantee := g.inheritedExpiry, g.grantees[incarnation]
		if grantee != nil && grantee.expiry.After(expiry) {
			expiry = grantee.expiry
		}
		if expiry.After(lastExpiry) && (grantee == nil || !grantee.isSurrendered) {
			lastExpiry = expiry
		}
	}
	return lastExpiry
}
