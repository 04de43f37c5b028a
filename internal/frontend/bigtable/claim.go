package bigtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Other gateways cannot see the records of package pending. So a call that may be resent to one of
// them also has a row.Claim in the region of its first row, from before its writes until its reply
// is confirmed. A caller ends an attempt before it sends the next. So of two equal calls, neither is
// a resend if the caller of each had its reply, or was waiting for it, after the other had arrived.

const (
	// consumeTimeout bounds row.ClaimConsume, which may follow the deadline that reserveReplyTime sets.
	consumeTimeout = 100 * time.Millisecond
	// renewalInterval paces the steps of a call whose writes are slow. An equal call waits for up to two of them.
	renewalInterval = row.ClaimTimeout / 5
	// A call that fails within minConsumeDelay of waiting consumes no blocker. That is probably a running call, which
	// would fail with every equal one. A longer wait lets a caller with a short timeout use up a dead gateway's claim.
	minConsumeDelay = 500 * time.Millisecond
)

// callClaim is the open claim of a call.
type callClaim struct {
	row.Claim
	table *client.Table
	key   []byte
	// writes are those that a resend would repeat.
	writes []*pending.Write
	// predecessorID is the GatewayID of row.ClaimVerifyOthers.
	predecessorID uint64
	// hasRecords is set if each of writes has matched a record of this gateway.
	hasRecords bool
	// isBlocked is set if the call may be a resend, and isDeliberate if it equals another gateway's but is none.
	isBlocked, isDeliberate bool
	// hasEqualCall is set if the region remembers an equal call of another gateway.
	hasEqualCall, isProxied bool
	// isInterrupted is set if the call's own failure has ended its wait for blockers within minConsumeDelay.
	isInterrupted bool
}

// needsClaim reports whether the caller may resend to another gateway without marking the resend. When a proxy
// loses its gateway it may refuse the stream, and the caller's gRPC library then repeats any call with the same headers.
func needsClaim(ctx context.Context, isProxied bool) bool {
	current, isNode := parseAttempt(ctx), hasUserAgent(ctx, nodeUserAgent)
	if isProxied {
		return !current.isResend || isNode
	}
	return (!current.isMarked || isNode) && !pingconn.GetConn(ctx).IsLocalTarget(getAuthority(ctx))
}

// applyWithClaim runs apply, which answers a request that only a proxy can cause to be resent, unless it may be such a resend.
// The claim is in the region of key.
func (s *Server) applyWithClaim(ctx context.Context, table *client.Table, request proto.Message, key []byte, apply func() error) error {
	if _, isProxied := getCallerHost(ctx); !isProxied {
		return apply()
	}
	writes := make([]pending.Write, 1) // Without a digest, it gets no record.
	call, err := s.pendingWrites.BeginCall(ctx, writes, pending.Options{})
	if err != nil {
		return err
	}
	defer call.Finish()
	encoded := fmt.Appendf(nil, "%s/%s/", getIdentity(ctx).Name, proto.MessageName(request))
	encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, request) // It was decoded, so it is valid.
	write := &writes[0]
	write.Digest = pending.Digest(xxhash.Sum64(encoded))
	claim, err := s.claimCall(ctx, table, call, []rowWrite{&bigtablepb.MutateRowRequest{RowKey: key}}, writes, false)
	if claim != nil {
		defer s.scheduleRelease(ctx, claim, call)
	} else if err == nil { // For example, the server is of an earlier release.
		err = preventRepetition(ctx)
	}
	switch {
	case err != nil:
		write.Err = err
	case write.IsWithheld:
		write.Err = fmt.Errorf("row %.64q: %w", key, errEqualWrite)
	default:
		// A claim that opens late may follow a resend that the region has forgotten.
		if write.Err = call.CheckCaller(ctx); write.Err == nil {
			write.Err = apply()
		}
	}
	sendHeaderBeforeUnknown(ctx, write.Err)
	return write.Err
}

// markUnavailableRepetition is markOutcomeUnknown for codes.Unavailable from a method that uses applyWithClaim.
// A proxied call may be a resend whose claim could not be opened, and Google's clients do not retry these methods.
func markUnavailableRepetition(ctx context.Context, methodName string, err error) error {
	if methodName != "CheckAndMutateRow" && methodName != "ReadModifyWriteRow" && methodName != "DropRowRange" {
		return err
	}
	return markProxiedUnavailable(ctx, err)
}

// markUnrepeatableCall is markUnavailableRepetition for a whole MutateRow or MutateRows, if a client may not
// resend one of its sources. A marked resend keeps codes.Unavailable, because its client does retry.
func markUnrepeatableCall[Source rowWrite](ctx context.Context, err error, sources ...Source) error {
	if err == nil || parseAttempt(ctx).isResend ||
		!slices.ContainsFunc(sources, func(source Source) bool { return !hasToken(source) && !isRepeatable(source) }) {
		return err
	}
	return markProxiedUnavailable(ctx, err)
}

// markProxiedUnavailable is markOutcomeUnknown if err has codes.Unavailable and the call is proxied.
func markProxiedUnavailable(ctx context.Context, err error) error {
	if err == nil || convertError(err).Code() != codes.Unavailable {
		return err
	}
	if _, isProxied := getCallerHost(ctx); !isProxied {
		return err
	}
	return markOutcomeUnknown(errors.New(convertError(err).Message())) // A wrapped status would keep its code.
}

// claimCall withholds the writes of call if it may be the resend of another gateway's. If it fails, no
// write may be sent. The result is nil if the call needs no claim. Unless package pending
// tracks the writes, as isTracked says, this gateway's calls count as another gateway's.
func (s *Server) claimCall(
	ctx context.Context, table *client.Table, call *pending.Call, sources []rowWrite, writes []pending.Write, isTracked bool,
) (*callClaim, error) {
	_, isProxied := getCallerHost(ctx)
	if !needsClaim(ctx, isProxied) {
		return nil, nil
	}
	target := getAuthority(ctx)
	if isProxied { // It may rewrite the authority for each gateway.
		target = ""
	}
	claim := &callClaim{table: table, predecessorID: s.pendingWrites.PredecessorID, isProxied: isProxied}
	claim.GatewayID = s.pendingWrites.ProcessID
	claim.AttemptID = max(claim.GatewayID&row.ClaimOriginMask|uint64(s.claimCount.Add(1)), 1)
	// Some releases of the Python client resend every write, and others only the repeatable ones.
	repeatableSources, _, repeatableHash := hashCall(target, sources, writes, mayLeaveReplyUnread(ctx))
	sources, claim.writes, claim.CallHash = hashCall(target, sources, writes, false)
	if len(repeatableSources) > 0 {
		sources, claim.CallHash = repeatableSources, repeatableHash
	}
	index := slices.IndexFunc(sources, func(source rowWrite) bool { return row.ValidateKey(source.GetRowKey()) == nil })
	if index < 0 {
		return nil, nil
	}
	claim.key = slices.Clone(sources[index].GetRowKey())
	if !isTracked || s.abandoningCount.Load() > 0 { // An abandoned claim must block this gateway's calls already.
		claim.GatewayID = claim.AttemptID
	}
	isNew, err := claim.sendStep(ctx, row.ClaimOpen)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		s.releases.Go(func() { claim.sendLastStep(row.ClaimRelease) })
		return nil, err
	case errors.Is(err, client.ErrInvalid): // The server is of an earlier release, or the table takes no writes.
		return nil, nil
	case errors.Is(err, client.ErrNoSpace) || clientrpc.IsOpenClaimError(err): // The region has not excluded the claim of a first attempt.
		return nil, markOutcomeUnknown(err)
	case err != nil:
		return nil, err
	}
	// A call that this gateway has matched itself need not wait.
	claim.hasRecords = !slices.ContainsFunc(claim.writes, func(write *pending.Write) bool { return !write.IsMatched })
	claim.isBlocked = claim.hasRecords || !isNew && !claim.waitForBlockers(ctx, call)
	// A confirmed reply can still be lost by a proxy, or stay unread.
	claim.isDeliberate = !isNew && !claim.isBlocked && !isProxied && !slices.ContainsFunc(writes, func(write pending.Write) bool { return write.MayBeUnread })
	claim.hasEqualCall = !isNew
	for _, write := range claim.writes {
		if claim.isBlocked && !write.IsMatched {
			write.IsMatched, write.IsWithheld = true, true
		}
	}
	return claim, nil
}

func (c *callClaim) sendStep(ctx context.Context, step row.ClaimStep) (isMatch bool, _ error) {
	claim := c.Claim
	if claim.Step = step; step == row.ClaimVerifyOthers {
		claim.GatewayID = c.predecessorID
	}
	result, err := c.table.Mutate(ctx, extension.NewClaimMutation(c.key, claim))
	return result.Matched, err
}

// sendLastStep ignores an error, because a claim that stays open costs an equal call only one unknown outcome.
func (c *callClaim) sendLastStep(step row.ClaimStep) { _, _ = c.sendStep(context.Background(), step) }

// waitForBlockers reports whether call is known to be neither the resend nor an abandoned first attempt of another gateway's call.
func (c *callClaim) waitForBlockers(ctx context.Context, call *pending.Call) bool {
	backoff := clock.Backoff{Min: time.Millisecond, Max: 100 * time.Millisecond}
	// The region applies the timeout too, but its clock may stand still.
	startTime := time.Now()
	for ; time.Since(startTime) < row.ClaimTimeout && call.ProbeCaller(ctx); backoff.Sleep(ctx) {
		isMatch, err := c.sendStep(ctx, row.ClaimRenew)
		if isMatch || errors.Is(err, client.ErrInvalid) { // The region has decided.
			return isMatch
		}
		if err != nil {
			break
		}
	}
	c.isInterrupted = time.Since(startTime) < minConsumeDelay
	return false
}

// startRenewals renews the claim while the caller waits for slow writes, so that equal calls do not exceed row.ClaimTimeout.
// It omits a proxied call, because a proxy can answer pings long after its caller has left.
func (c *callClaim) startRenewals(ctx context.Context, call *pending.Call) (stopRenewals func()) {
	if c.isBlocked || c.isProxied {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(renewalInterval, func() {
		for call.ProbeCaller(ctx) {
			if _, err := c.sendStep(ctx, row.ClaimRenew); err != nil || !clock.Sleep(ctx, renewalInterval) {
				return
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// verifySuccesses fails the writes of a blocked call whose first attempt may still apply, and undo a later write.
// Their rows can show their effect before it has applied, and their records may be those of another call.
func (c *callClaim) verifySuccesses(ctx context.Context) {
	if !c.isBlocked || !c.hasEqualCall || !slices.ContainsFunc(c.writes, func(write *pending.Write) bool { return write.Err == nil }) {
		return
	}
	step := row.ClaimVerify
	if c.hasRecords {
		step = row.ClaimVerifyOthers
	}
	if isMatch, _ := c.sendStep(ctx, step); !isMatch { // An error is no match.
		for _, write := range c.writes {
			write.Err = cmp.Or(write.Err, errEqualWrite)
		}
	}
}

// scheduleRelease follows the outcomes of the writes, and releases claim once the caller has the reply.
// After a lost reply, a claim that stands for a write is abandoned.
func (s *Server) scheduleRelease(ctx context.Context, claim *callClaim, call *pending.Call) {
	isUnknown := func(write *pending.Write) bool { return errors.Is(write.Err, client.ErrOutcomeUnknown) }
	mayHaveWritten := slices.ContainsFunc(claim.writes, func(write *pending.Write) bool { return !write.IsWithheld && (write.Err == nil || isUnknown(write)) })
	if claim.isBlocked && !claim.isInterrupted && slices.ContainsFunc(claim.writes, isUnknown) && !errors.Is(ctx.Err(), context.Canceled) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), consumeTimeout)
		defer cancel()
		hasConsumed, err := claim.sendStep(ctx, row.ClaimConsume)
		mayHaveWritten = mayHaveWritten || hasConsumed || err != nil
	}
	abandonStep := row.ClaimAbandon
	if slices.ContainsFunc(claim.writes, isUnknown) {
		abandonStep = row.ClaimAbandonUnknown
	}
	claim.writes = nil
	s.releases.Add(1)
	call.ObserveConfirmation(func(isConfirmed bool) {
		defer s.releases.Done()
		if isConfirmed || !mayHaveWritten {
			claim.sendLastStep(row.ClaimRelease)
		} else {
			s.abandoningCount.Add(1)
			defer s.abandoningCount.Add(-1)
			claim.sendLastStep(abandonStep)
		}
	})
}
