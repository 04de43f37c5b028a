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
	if _, err := leader.Txn(ctx, &metastore.Txn{Deletes: []string{barrierKey}}); err != nil {
		return err
	}
	return change(ctx, leader)
}

// admitLearner replaces the caller's Raft member by a learner with a new id.
func (m *Member) admitLearner(ctx context.Context, request *pb.GateRequest) (*pb.Admission, error) {
	admission := &pb.Admission{MemberId: drawID()}
	return admission, m.changeMembership(ctx, request, func(ctx context.Context, leader *instance) error {
		if err := m.assignSlot(ctx, metastore.NewStore(leader), request); err != nil {
			return err
		}
		return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
			caller := request.Coordinators[request.Slot]
			if err := m.removeMember(ctx, leader, caller.Name); err != nil {
				return err
			}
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
	occupant, caller := coordinators[request.Slot], request.Coordinators[request.Slot]
	if occupant.PeerAddress == caller.PeerAddress && occupant.RaftAddress == caller.RaftAddress {
		return nil
	}
	if !request.Replace || int(request.Slot) == m.slot {
		return rpc.Errorf(rpc.CodePermissionDenied,
			"coordinator %s is at %s and %s, not %s and %s; stop it and pass --replace to take its slot",
			caller.Name, occupant.PeerAddress, occupant.RaftAddress, caller.PeerAddress, caller.RaftAddress)
	}
	if err := store.SetCoordinator(ctx, request.Coordinators, int(request.Slot)); err != nil {
		return err
	}
	m.coordinatorDirectory.SetCoordinators(slices.Replace(coordinators, int(request.Slot), int(request.Slot)+1, caller))
	return nil
}

func (m *Member) removeMember(ctx context.Context, leader *instance, name string) error {
	for _, member := range leader.server.Cluster().Members() {
		if member.Name != name {
			continue
		}
		if voterCount := leader.countVoters(); !member.IsLearner && voterCount == m.config.getMajority() || member.ID == leader.server.MemberID() {
			return rpc.Errorf(rpc.CodeUnavailable, "%s is one of only %d voters; another coordinator has to join first", name, voterCount)
		}
		_, err := leader.server.RemoveMember(ctx, uint64(member.ID))
		return err
	}
	return nil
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
		return leader.callServer(ctx, callTimeout, func(ctx context.Context) error {
			_, err := leader.server.PromoteMember(ctx, request.MemberId)
			return err
		})
	})
}
