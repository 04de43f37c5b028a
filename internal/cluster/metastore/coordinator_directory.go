package metastore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	directoryRefreshInterval = 3 * time.Second
	directoryRefreshSpacing  = 50 * time.Millisecond
	directoryReadTimeout     = 5 * time.Second
)

// CoordinatorDirectory is a node's view of the coordinators. It starts from configured
// addresses and follows replacements. A stale view costs only availability.
type CoordinatorDirectory struct {
	coordinators atomic.Pointer[[]*pb.Coordinator]
	suggestions  chan []string
}

// NewCoordinatorDirectory returns a directory of unnamed coordinators at the peer addresses.
func NewCoordinatorDirectory(addresses []string) *CoordinatorDirectory {
	coordinatorDirectory := &CoordinatorDirectory{suggestions: make(chan []string, 1)}
	coordinatorDirectory.setAddresses(addresses)
	return coordinatorDirectory
}

func (r *CoordinatorDirectory) setAddresses(addresses []string) {
	coordinators := make([]*pb.Coordinator, len(addresses))
	for index, address := range addresses {
		coordinators[index] = &pb.Coordinator{PeerAddress: address}
	}
	r.SetCoordinators(coordinators)
}

// SuggestAddresses passes the leader's view to FollowStore. It does not block.
func (r *CoordinatorDirectory) SuggestAddresses(addresses []string) {
	if len(addresses) == 0 || slices.Equal(addresses, r.GetAddresses()) {
		return
	}
	select {
	case r.suggestions <- addresses:
	default: // The leader repeats it with each request for a report.
	}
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

// FollowStore keeps the directory equal to the list stored in kv, until ctx ends. It adopts
// a suggestion only if no known coordinator can read that list, because a deposed leader's is stale.
func (r *CoordinatorDirectory) FollowStore(ctx context.Context, kv KV, servers *membership.Directory) {
	for suggestion := []string(nil); ; {
		readContext, cancel := context.WithTimeout(ctx, directoryReadTimeout)
		coordinators, err := NewStore(kv).GetCoordinators(readContext)
		cancel()
		if err == nil {
			r.SetCoordinators(coordinators)
		} else if suggestion != nil {
			r.setAddresses(suggestion)
			suggestion = nil
			continue
		}
		select {
		case suggestion = <-r.suggestions:
		case <-time.After(servers.ScaleInterval(directoryRefreshInterval, directoryRefreshSpacing)):
			suggestion = nil
		case <-ctx.Done():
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
