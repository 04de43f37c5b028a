package metastore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	directoryRefreshInterval = 3 * time.Second
	directoryRefreshSpacing  = 50 * time.Millisecond
)

// CoordinatorDirectory is a node's view of the coordinators. It starts from configured
// addresses and follows replacements. A stale view costs only availability.
type CoordinatorDirectory struct {
	coordinators atomic.Pointer[[]*pb.Coordinator]
}

// NewCoordinatorDirectory returns a directory of unnamed coordinators at the peer addresses.
func NewCoordinatorDirectory(addresses []string) *CoordinatorDirectory {
	coordinators := make([]*pb.Coordinator, len(addresses))
	for index, address := range addresses {
		coordinators[index] = &pb.Coordinator{PeerAddress: address}
	}
	coordinatorDirectory := &CoordinatorDirectory{}
	coordinatorDirectory.SetCoordinators(coordinators)
	return coordinatorDirectory
}

// SetCoordinators replaces the view.
func (r *CoordinatorDirectory) SetCoordinators(coordinators []*pb.Coordinator) {
	r.coordinators.Store(&coordinators)
}

// GetCoordinators returns the view, which callers must not modify.
func (r *CoordinatorDirectory) GetCoordinators() []*pb.Coordinator {
	return *r.coordinators.Load()
}

// GetAddresses returns the coordinators' peer addresses.
func (r *CoordinatorDirectory) GetAddresses() []string {
	coordinators := r.GetCoordinators()
	addresses := make([]string, len(coordinators))
	for index, coordinator := range coordinators {
		addresses[index] = coordinator.PeerAddress
	}
	return addresses
}

// FollowStore keeps the directory equal to the list stored in kv, until ctx ends.
func (r *CoordinatorDirectory) FollowStore(ctx context.Context, kv KV, servers *membership.Directory) {
	for {
		if coordinators, err := NewStore(kv).GetCoordinators(ctx); err == nil {
			r.SetCoordinators(coordinators)
		}
		if !clock.Sleep(ctx, servers.ScaleInterval(directoryRefreshInterval, directoryRefreshSpacing)) {
			return
		}
	}
}

// GetCoordinators returns the stored coordinators by slot, or ErrNotFound.
func (s *Store) GetCoordinators(ctx context.Context) ([]*pb.Coordinator, error) {
	list, _, err := getRecord[pb.CoordinatorList](ctx, s.kv, coordinatorsKey)
	return list.GetCoordinators(), err
}

// SetCoordinator stores coordinators[slot] as the occupant of slot. The first
// call stores the whole list.
func (s *Store) SetCoordinator(ctx context.Context, coordinators []*pb.Coordinator, slot int) error {
	initial := &pb.CoordinatorList{Coordinators: coordinators}
	_, _, err := updateRecord(ctx, s, coordinatorsKey, initial, func(list *pb.CoordinatorList) error {
		if len(list.Coordinators) != len(coordinators) || list.Coordinators[slot].Name != coordinators[slot].Name {
			return fmt.Errorf("coordinators are %v, configured %v: %w", list.Coordinators, coordinators, ErrRejected)
		}
		if list != initial {
			list.Coordinators[slot] = coordinators[slot]
		}
		return nil
	})
	return err
}
