package server

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// A lease proves nothing after the machine's clock was frozen. So no answer that rests on one leaves the server
// before lease.Lessee.ConfirmLease has succeeded, unless Config.TrustsLease is set. A write needs no
// confirmation, because even a failed condition is logged.

// holdReply delays the inline answer to call until the lease of owner, unless nil, is confirmed.
func (s *Server) holdReply(call *rpc.Call, owner *incarnation) {
	if owner != nil && !s.config.TrustsLease {
		call.HoldReply(owner.lease)
	}
}

// waitForOwnership returns nil if the regions of owner had no other owner at an instant after this call.
func (s *Server) waitForOwnership(ctx context.Context, owner *incarnation) error {
	ctx, cancel := context.WithTimeout(ctx, regionWaitTimeout)
	defer cancel()
	waitForLease := owner.lease.WaitUntilConfirmed
	if s.config.TrustsLease {
		waitForLease = owner.lease.WaitUntilValid
	}
	if waitForLease(ctx) != nil {
		return errLeaseLapsed
	}
	return nil
}

// callConfirmedMethod is callMethod for a queued read. The confirmation runs beside the read's work.
func (r *reader) callConfirmedMethod(method readMethod, reply, payload []byte) ([]byte, error) {
	server := r.server
	if server.config.TrustsLease {
		return r.callMethod(method, reply, payload)
	}
	current, result := server.current.Load(), make(chan error, 1)
	current.lease.ConfirmLease(func(err error) { result <- err })
	r.trackOwner()
	reply, err := r.callMethod(method, reply, payload)
	if owner := r.owner.Load(); owner != nil && (owner != current || <-result != nil) {
		if err := server.waitForOwnership(r.from.ctx, owner); err != nil {
			return reply, err
		}
	}
	return reply, err
}

// trackOwner begins an attempt, after which r.owner is the incarnation that has admitted it, or nil.
func (r *reader) trackOwner() {
	r.owner.Store(nil)
	r.from.readOwner = &r.owner
}

// recordOwner reports false if another incarnation has admitted an entry of the batch, because only one is confirmed.
func (c *caller) recordOwner(owner *incarnation) bool {
	return c.readOwner == nil || c.readOwner.CompareAndSwap(nil, owner) || c.readOwner.Load() == owner
}
