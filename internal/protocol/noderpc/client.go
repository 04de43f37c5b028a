package noderpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/suspects"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// callTimeout bounds a call that a working coordinator answers at once.
	callTimeout = time.Second
	// listTimeout bounds one attempt of a listing. That of ListFileReferences doubles after a failure,
	// because the reply may wait for a scan of the whole metastore.
	listTimeout, maxListTimeout = 5 * time.Second, 80 * time.Second
	// suspicionDuration is how long a coordinator that failed is chosen last.
	suspicionDuration = 10 * time.Second
	retryDelay        = 50 * time.Millisecond

	// The timeout of CallPreferred doubles when it expires and halves after a quick
	// reply. So a silent coordinator costs little, and an overloaded metastore is
	// not flooded with repeated attempts.
	minAttemptTimeout = 400 * time.Millisecond
	maxAttemptTimeout = 16 * minAttemptTimeout
	// No reply halves it for timeoutHoldDuration after an expiry, within which the caller repeats its attempt.
	// Quick reads would otherwise keep it below the latency of a slow commit.
	timeoutHoldDuration = 2 * time.Second
	// reconnectTimeout is the silence after which a new connection recovers
	// sooner than the retransmissions of the old one.
	reconnectTimeout = 4 * minAttemptTimeout
	// CallHedged also calls the next coordinator after that timeout divided by hedgeDivisor.
	hedgeDivisor = 8
)

// Client is a node's one client of the coordinators. It prefers one of them, at first a random
// one, until that fails a call or is late with a catalog delta. It is safe for concurrent use.
type Client struct {
	pool         *rpc.Pool
	getAddresses func() []string
	suspects     *suspects.Table[string]
	// preferredIndex is taken modulo the number of addresses.
	preferredIndex atomic.Int64
	// attemptTimeout is the time.Duration of CallPreferred.
	attemptTimeout atomic.Int64
	// timeoutMutex guards its changes, and expiryTime, which is when it last expired.
	timeoutMutex sync.Mutex
	expiryTime   time.Time
	// referenceTimeout is zero, or the time.Duration of ListFileReferences.
	referenceTimeout atomic.Int64
}

// NewClient returns a client of the coordinators whose current peer addresses
// getAddresses returns; there must be at least one. The caller closes pool.
func NewClient(pool *rpc.Pool, getAddresses func() []string) *Client {
	c := &Client{pool: pool, getAddresses: getAddresses, suspects: suspects.NewTable[string](suspicionDuration)}
	c.preferredIndex.Store(rand.Int64N(1 << 16))
	c.attemptTimeout.Store(int64(minAttemptTimeout))
	return c
}

// GetCatalogVersion returns a catalog version that includes every change
// committed before the call.
func (c *Client) GetCatalogVersion(ctx context.Context) (int64, error) {
	delta, err := callAny(ctx, c, callTimeout, GetCatalogVersion, &pb.Empty{})
	return delta.GetVersion(), err
}

// ListFileReferences returns the files that the manifests place on serverID, at
// one revision that is not older than the call.
func (c *Client) ListFileReferences(ctx context.Context, serverID uint64) ([]*pb.StoredFile, error) {
	timeout, start := max(time.Duration(c.referenceTimeout.Load()), listTimeout), time.Now()
	response, err := callAny(ctx, c, timeout, ListFileReferences, &pb.ListFileReferencesRequest{ServerId: serverID})
	if elapsed := time.Since(start); err != nil && elapsed >= timeout {
		c.referenceTimeout.Store(int64(min(2*timeout, maxListTimeout)))
	} else if err == nil && elapsed < timeout/4 {
		c.referenceTimeout.Store(int64(timeout / 2))
	}
	return response.GetFiles(), err
}

// ListRepairParts returns the snapshot parts that serverID is to repair.
func (c *Client) ListRepairParts(ctx context.Context, serverID uint64, minCatalogVersion int64) (*pb.ListRepairPartsResponse, error) {
	return callAny(ctx, c, listTimeout, ListRepairParts, &pb.ListRepairPartsRequest{ServerId: serverID, MinCatalogVersion: minCatalogVersion})
}

// Procedure is the calling side of an rpc.Procedure.
type Procedure[Request, Response any] interface {
	Call(ctx context.Context, client *rpc.Client, request Request) (Response, error)
}

// CallPreferred makes one attempt, on the preferred coordinator.
func CallPreferred[Request, Response any](ctx context.Context, c *Client, called Procedure[Request, Response], request Request) (Response, error) {
	return callWithAdaptiveTimeout(ctx, c, c.listAddresses()[0], called, request)
}

func callWithAdaptiveTimeout[Request, Response any](ctx context.Context, c *Client, address string, called Procedure[Request, Response], request Request) (Response, error) {
	timeout, start := time.Duration(c.attemptTimeout.Load()), time.Now()
	response, err := callAddress(ctx, c, address, timeout, called, request)
	c.timeoutMutex.Lock()
	defer c.timeoutMutex.Unlock()
	if err == nil && time.Since(start) < timeout/4 && time.Since(c.expiryTime) > timeoutHoldDuration {
		c.attemptTimeout.Store(int64(max(timeout/2, minAttemptTimeout)))
	} else if rpc.GetFailure(err) == rpc.FailureTimeout && ctx.Err() == nil {
		c.attemptTimeout.Store(max(c.attemptTimeout.Load(), int64(min(2*timeout, maxAttemptTimeout))))
		c.expiryTime = time.Now()
	}
	return response, err
}

// CallHedged is CallPreferred for a procedure without effects. If the reply is late, it also
// calls the next coordinator.
func CallHedged[Request, Response any](ctx context.Context, c *Client, called Procedure[Request, Response], request Request) (Response, error) {
	timeout, firstAddress := time.Duration(c.attemptTimeout.Load()), c.listAddresses()[0]
	return syncutil.CallHedged(ctx, timeout/hedgeDivisor,
		func(ctx context.Context) (Response, error) {
			return callWithAdaptiveTimeout(ctx, c, firstAddress, called, request)
		},
		func(ctx context.Context) (Response, error) {
			// Another call may have changed the order since.
			addresses := c.listAddresses()
			index := max(slices.IndexFunc(addresses, func(address string) bool { return address != firstAddress }), 0)
			return callAddress(ctx, c, addresses[index], timeout, called, request)
		})
}

// callAny makes one attempt per coordinator, until one succeeds.
func callAny[Request, Response any](ctx context.Context, c *Client, timeout time.Duration, called Procedure[Request, Response], request Request) (response Response, err error) {
	var failures []error
	for _, address := range c.listAddresses() {
		response, err = callAddress(ctx, c, address, timeout, called, request)
		if err == nil {
			return response, nil
		}
		failures = append(failures, err)
	}
	return response, rpc.Errorf(rpc.CodeUnavailable, "no coordinator answered: %v", errors.Join(failures...))
}

// callAddress is attemptCall that prefers the coordinator if it answers.
func callAddress[Request, Response any](ctx context.Context, c *Client, address string, timeout time.Duration, called Procedure[Request, Response], request Request) (Response, error) {
	response, err := attemptCall(ctx, c, address, timeout, called, request)
	if err == nil {
		c.preferAddress(address)
	}
	return response, err
}

// attemptCall suspects the coordinator if the call fails. An rpc.Error with a Detail is
// the procedure's result, and no failure.
func attemptCall[Request, Response any](ctx context.Context, c *Client, address string, timeout time.Duration, called Procedure[Request, Response], request Request) (Response, error) {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection := c.pool.GetClient(address)
	readCount := connection.GetReadCount()
	response, err := called.Call(callContext, connection, request)
	if err == nil {
		return response, nil
	}
	if reply, isReply := errors.AsType[*rpc.Error](err); ctx.Err() == nil && (!isReply || len(reply.Detail) == 0) {
		c.suspects.RecordFailure(address)
		if callContext.Err() != nil && timeout >= reconnectTimeout && connection.GetReadCount() == readCount {
			connection.Disconnect()
		}
	}
	return response, fmt.Errorf("coordinator %s: %w", address, err)
}

func (c *Client) preferAddress(address string) {
	c.suspects.RecordSuccess(address)
	if index := slices.Index(c.getAddresses(), address); index >= 0 {
		c.preferredIndex.Store(int64(index))
	}
}

// listAddresses returns the addresses from the preferred one on, with the suspected ones last.
func (c *Client) listAddresses() []string {
	addresses := c.getAddresses()
	firstIndex := int(c.preferredIndex.Load()) % len(addresses)
	addresses = slices.Concat(addresses[firstIndex:], addresses[:firstIndex])
	c.suspects.SortPeers(addresses)
	return addresses
}
