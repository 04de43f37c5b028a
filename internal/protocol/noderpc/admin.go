package noderpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// leaderCheckInterval is the time between checks that the coordinator that
// executes a long operation still answers and still leads.
const leaderCheckInterval = time.Second

// CallAdmin executes request on the leader, and repeats it through leader
// changes until ctx ends. It sets a zero request.RequestId, which makes the
// repetitions safe. The caller checks access rights.
func (c *Client) CallAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	if request.GetGetQuorumStatus() != nil {
		status := c.getQuorumStatus(ctx)
		if ctx.Err() != nil {
			// The canceled calls would make running coordinators look unreachable.
			return nil, rpc.Errorf(rpc.CodeUnavailable, "ask the coordinators for their status: %v", ctx.Err())
		}
		return &pb.AdminResponse{Status: status}, nil
	}
	if request.RequestId == 0 {
		request.RequestId = rand.Uint64()
	}
	code := rpc.CodeUnavailable
	for {
		address, err := c.FindLeader(ctx)
		if err == nil {
			var response *pb.AdminResponse
			response, err = c.callLeader(ctx, address, request)
			if rpc.GetCode(err) != rpc.CodeNotLeader && rpc.GetFailure(err) == rpc.FailureNone {
				return response, err
			}
			code = rpc.CodeOutcomeUnknown
		} else if request.GetDeclareGone() != nil {
			if response, err := c.declareGoneAtGate(ctx, request); response != nil || err != nil {
				return response, err
			}
		}
		clock.Sleep(ctx, retryDelay)
		if ctx.Err() != nil {
			return nil, rpc.Errorf(code, "no coordinator leader completed the request: %v", err)
		}
	}
}

// FindLeader asks all coordinators at once, so that a silent one costs no time.
func (c *Client) FindLeader(ctx context.Context) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		address string
		err     error
	}
	addresses := c.getAddresses()
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() { answers <- answer{address, c.checkLeader(ctx, address)} }()
	}
	var failures []error
	for range addresses {
		answer := <-answers
		if answer.err == nil {
			return answer.address, nil
		}
		failures = append(failures, answer.err)
	}
	return "", errors.Join(failures...)
}

func (c *Client) checkLeader(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := CheckLeader.Call(ctx, c.pool.GetClient(address), &pb.Empty{})
	return err
}

// callLeader cancels the call when another coordinator leads, because the one
// at address may be paused and never reply.
func (c *Client) callLeader(ctx context.Context, address string, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, leaderCheckInterval); ctx.Err() == nil; clock.Sleep(ctx, leaderCheckInterval) {
			if leaderAddress, err := c.FindLeader(ctx); err == nil && leaderAddress != address {
				cancel()
			}
		}
	}()
	return Admin.Call(ctx, c.pool.GetClient(address), request)
}
