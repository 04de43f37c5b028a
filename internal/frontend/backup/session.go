package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// MinBytesPerSecond is the rate at which one transfer stays clear of the servers' timeout.
	MinBytesPerSecond  = 64 << 10
	maxBurstBytes      = 256 << 10
	transfersPerServer = 6
	renewalInterval    = 2 * time.Second
	cleanupTimeout     = 5 * time.Second
	// A low rate runs fewer transfers, so that an interruption leaves few files unfinished.
	minTransferBytesPerSecond = 4 << 20
)

// Progress counts the bytes of a running operation.
type Progress struct{ CopiedBytes, TotalBytes atomic.Int64 }

// Options configure a backup or a restore.
type Options struct {
	// BytesPerSecond limits all servers together. It is zero, or at least MinBytesPerSecond.
	BytesPerSecond int64
	// Progress may be nil.
	Progress *Progress
}

// session holds a temporary snapshot, and runs transfers of its files on the servers.
type session struct {
	cluster      *client.Client
	store        objectstore.Store
	options      Options
	limiter      *rate.Limiter
	snapshotName string
	clusterID    uint64
	// clusterVersion is that at which the snapshot was taken.
	clusterVersion clusterversion.Version

	// isIntact has a bool for the name of each copy that the session has written or verified.
	isIntact sync.Map

	mutex   sync.Mutex
	servers []*pb.Server
	// These count transfers by server id.
	runningCounts, totalCounts, stalledCounts map[uint64]int
}

func newSession(cluster *client.Client, store objectstore.Store, purpose string, options Options) *session {
	options.Progress = cmp.Or(options.Progress, &Progress{})
	return &session{
		cluster: cluster, store: store, options: options,
		limiter:      rate.NewLimiter(cmp.Or(rate.Limit(options.BytesPerSecond), rate.Inf), maxBurstBytes),
		snapshotName: fmt.Sprintf("%s-%016x", purpose, rand.Uint64()), runningCounts: map[uint64]int{}, totalCounts: map[uint64]int{},
		stalledCounts: map[uint64]int{},
	}
}

// holdSnapshot creates the snapshot with begin, and renews it until use returns.
func (s *session) holdSnapshot(ctx context.Context, begin *pb.AdminRequest, use func(context.Context, *pb.Snapshot) error) (err error) {
	// This also tells the client of all servers, in case its seeds fail.
	s.clusterID, err = extension.GetClusterID(s.cluster.Table(clientrpc.SystemTableName), ctx)
	if err != nil {
		return err
	}
	defer runCleanup(ctx, func(ctx context.Context) error { return s.cluster.DropSnapshot(ctx, s.snapshotName) })
	defer func() { err = s.markLostSnapshot(ctx, err) }()
	if _, err := extension.CallAdmin(s.cluster, ctx, begin); err != nil {
		return err
	}
	renewed, err := s.renewSnapshot(ctx, nil)
	if err != nil {
		return err
	}
	s.clusterVersion = clusterversion.Version(renewed.ClusterVersion)
	defer clock.StartRepeating(ctx, renewalInterval, func(ctx context.Context) {
		_, _ = s.renewSnapshot(ctx, nil) // If the snapshot expires, its next use fails.
	})()
	return use(ctx, renewed.Snapshot)
}

// markLostSnapshot adds client.ErrUnavailable to the failure of a snapshot that the cluster has
// discarded, as it does in an outage of over a minute. Another attempt takes a new one.
func (s *session) markLostSnapshot(ctx context.Context, err error) error {
	isLost := errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrTableNotFound) && s.servers == nil
	if err != nil && ctx.Err() == nil && s.servers != nil {
		runCleanup(ctx, func(ctx context.Context) error {
			_, renewalErr := s.renewSnapshot(ctx, nil)
			isLost = errors.Is(renewalErr, client.ErrNotFound)
			return nil
		})
	}
	if isLost {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return err
}

// runCleanup runs even if ctx has ended. It ignores a failure, since what it removes also expires.
func runCleanup(ctx context.Context, remove func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = remove(ctx)
}

func (s *session) renewSnapshot(ctx context.Context, firstPartIndex *uint32) (*pb.TemporarySnapshot, error) {
	renewal := &pb.RenewSnapshot{Name: s.snapshotName, FirstPartIndex: firstPartIndex}
	response, err := extension.CallAdmin(s.cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_RenewSnapshot{RenewSnapshot: renewal}})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if servers := response.GetTemporarySnapshot().GetServers(); len(servers) > 0 {
		s.servers = servers
	} else if err == nil && s.servers == nil {
		err = errors.New("the cluster has no live server")
	}
	return response.GetTemporarySnapshot(), err
}

func (s *session) getConcurrency() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	concurrency := transfersPerServer * max(len(s.servers), 1)
	if s.options.BytesPerSecond != 0 {
		concurrency = min(concurrency, max(int(s.options.BytesPerSecond/minTransferBytesPerSecond), 1))
	}
	return concurrency
}

// visitConcurrently stops at the first error.
func visitConcurrently[Item any](ctx context.Context, concurrency int, items []Item, visit func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, item)
		})
	}
	return group.Wait()
}
