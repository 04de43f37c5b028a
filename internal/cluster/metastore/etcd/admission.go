package etcd

import (
	"context"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// barrierKey is never stored. Deleting it commits a log entry and changes nothing.
const barrierKey = "barrier"

var (
	admitProcedure   = rpc.Procedure[*pb.GateRequest, *pb.Admission]{Method: rpc.MethodGateAdmit}
	promoteProcedure = rpc.Procedure[*pb.GateRequest, *pb.Empty]{Method: rpc.MethodGatePromote}
)

// changeMembership runs change on the leader, alone and after every earlier
// proposal has been applied, so that change sees the current membership.
func (m *Member) changeMembership(ctx context.Context, request *pb.GateRequest, change func(context.Context, *instance) error) error {
	if err := m.checkRequest(request); err != nil {
		return err
	}
	select {
	case m.membershipLock <- struct{}{}:
		defer func() { <-m.membershipLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	leader := m.voter.Load()
	if leader == nil || !leader.isLeader() {
		return rpc.Errorf(rpc.CodeNotLeader, "%s does not lead the metastore", m.config.Name)
	}
	if err := leader.commitBarrier(ctx); err != nil {
		return err
	}
	return change(ctx, leader)
}

func (i *instance) commitBarrier(ctx context.Context) error {
	_, err := i.Txn(ctx, &metastore.Txn{Deletes: []string{barrierKey}})
	return err
}

// admitsSlot reports whether leader may admit a slot whose process last promised promisedTerm.
func admitsSlot(leader *pb.GateReport, promisedTerm uint64) bool {
	return leader.IsServing || leader.PromisedTerm == promisedTerm
}

// admitLearner replaces the caller's Raft member by a learner with a new id.
func (m *Member) admitLearner(ctx context.Context, request *pb.GateRequest) (*pb.Admission, error) {
	if voter := m.voter.Load(); voter != nil {
		if err := voter.waitForScrub(ctx); err != nil {
			return nil, err
		}
	}
	admission := &pb.Admission{MemberId: drawID()}
	return admission, m.changeMembership(ctx, request, func(ctx context.Context, leader *instance) error {
		caller := request.Coordinators[request.Slot]
		if !admitsSlot(m.getReport(), request.SeedTerm) {
			return rpc.Errorf(rpc.CodeUnavailable, "%s has not promised the term of a group that does not serve yet", caller.Name)
		}
		if err := checkServedPosition(ctx, leader, request); err != nil {
			return err
		}
		if err := m.assignSlot(ctx, metastore.NewStore(leader), request); err != nil {
			return err
		}
		if err := m.removeMember(ctx, leader, caller.Name); err != nil {
			return err
		}
		return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
			learner := &pb.RaftMember{Id: admission.MemberId, Name: caller.Name, Url: m.config.formatRaftURL(caller.RaftAddress), IsLearner: true}
			members, err := leader.server.AddMember(ctx, *convertMember(learner))
			for _, member := range members {
				admission.Members = append(admission.Members,
					&pb.RaftMember{Id: uint64(member.ID), Name: member.Name, Url: member.PeerURLs[0], IsLearner: member.IsLearner})
			}
			admission.RaftClusterId, admission.CommitIndex = uint64(leader.server.Cluster().ID()), leader.server.CommittedIndex()
			return err
		})
	})
}

// assignSlot checks that the caller occupies its slot, or may take it.
func (m *Member) assignSlot(ctx context.Context, store *metastore.Store, request *pb.GateRequest) error {
	coordinators, err := store.GetCoordinators(ctx)
	if err != nil {
		return err
	}
	registered, caller := coordinators[request.Slot], request.Coordinators[request.Slot]
	if registered.PeerAddress == caller.PeerAddress && registered.RaftAddress == caller.RaftAddress {
		return nil
	}
	if !request.Replace || int(request.Slot) == m.slot {
		return rpc.Errorf(rpc.CodePermissionDenied,
			"coordinator %s is at %s and %s, not %s and %s; stop it and pass --replace to take its slot",
			caller.Name, registered.PeerAddress, registered.RaftAddress, caller.PeerAddress, caller.RaftAddress)
	}
	if err := store.SetCoordinator(ctx, request.Coordinators, int(request.Slot)); err != nil {
		return err
	}
	m.coordinatorDirectory.SetCoordinators(slices.Replace(coordinators, int(request.Slot), int(request.Slot)+1, caller))
	return nil
}

// removeMember removes the Raft member with name, if any, without reducing the quorum of a serving group.
func (m *Member) removeMember(ctx context.Context, leader *instance, name string) error {
	member := leader.findMember(name)
	if member == nil {
		return nil
	}
	if member.ID == leader.server.MemberID() {
		return rpc.Errorf(rpc.CodeUnavailable, "%s leads the metastore", name)
	}
	if !member.IsLearner && leader.countVoters() == m.config.getMinVoterCount() {
		if err := m.addPlaceholder(ctx, leader); err != nil {
			return err
		}
	}
	return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
		_, err := leader.server.RemoveMember(ctx, uint64(member.ID))
		return err
	})
}

// needsPlaceholder reports whether three of five slots vote, whose quorum would be two.
func (m *Member) needsPlaceholder(leader *instance) bool {
	return leader.countVoters() >= m.config.getMajority() && !m.hasEnoughVoters(leader)
}

// addPlaceholder adds a voter that never runs, for a slot that neither votes nor
// is catching up. It only counts toward the size of the quorum.
func (m *Member) addPlaceholder(ctx context.Context, leader *instance) error {
	answers := m.pollAllSlots(ctx)
	for slot, coordinator := range m.coordinatorDirectory.GetCoordinators() {
		if member := leader.findMember(coordinator.Name); member != nil && (!member.IsLearner || isRunning(answers[slot].report)) {
			continue
		}
		if err := m.removeMember(ctx, leader, coordinator.Name); err != nil {
			return err
		}
		placeholder := &pb.RaftMember{Id: drawID(), Name: coordinator.Name, Url: m.config.formatRaftURL(coordinator.RaftAddress)}
		return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
			_, err := leader.server.AddMember(ctx, *convertMember(placeholder))
			return err
		})
	}
	return rpc.Errorf(rpc.CodeUnavailable, "the metastore has only %d voters; another coordinator has to join first", leader.countVoters())
}

// promoteLearner makes the caller a voter if it has caught up. The barrier of
// each call also gives an idle learner the entry that it needs after a snapshot.
func (m *Member) promoteLearner(ctx context.Context, request *pb.GateRequest) (*pb.Empty, error) {
	return &pb.Empty{}, m.changeMembership(ctx, request, func(ctx context.Context, leader *instance) error {
		member := leader.server.Cluster().Member(types.ID(request.MemberId))
		if member == nil {
			return rpc.Errorf(rpc.CodeNotFound, "member %x is not in the Raft group", request.MemberId)
		}
		if !member.IsLearner || !request.CaughtUp {
			return nil
		}
		if err := leader.clearExclusion(ctx, int(request.Slot)); err != nil {
			return err
		}
		return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
			_, err := leader.server.PromoteMember(ctx, request.MemberId)
			return err
		})
	})
}
