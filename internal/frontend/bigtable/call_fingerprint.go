package bigtable

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A timestamp from the caller's clock identifies a call: a resend repeats it, and a new call
// reads the clock again. So the request ids of such a call end in its hash, and the regions
// skip a second attempt through any gateway.

const (
	// maxTimestampDistance bounds the difference between a current timestamp and the gateway's clock.
	maxTimestampDistance = 10 * time.Minute
	// A generation of recentCalls lasts for generationDuration, which exceeds the retry
	// window of a region, or for maxGenerationCallCount calls.
	generationDuration, maxGenerationCallCount = 90 * time.Second, 1 << 20

	forwardedForHeader = "x-forwarded-for"
)

var getHostName = sync.OnceValues(os.Hostname)

// getCallerHost returns the machine of the caller, and whether a proxy has terminated its HTTP/2 connection.
// Without a proxy, which may rewrite it, host includes the target that the caller dialed: a resend has the same.
func getCallerHost(ctx context.Context) (host string, isProxied bool) {
	for _, header := range [...]string{forwardedForHeader, "x-forwarded-proto", "forwarded", "via"} {
		if len(metadata.ValueFromIncomingContext(ctx, header)) > 0 {
			host, _, _ = strings.Cut(strings.Join(metadata.ValueFromIncomingContext(ctx, forwardedForHeader), ","), ",")
			return host, true
		}
	}
	connection := pingconn.GetConn(ctx)
	if (hasUserAgent(ctx, goUserAgent) || hasUserAgent(ctx, cUserAgent) || hasUserAgent(ctx, nodeUserAgent)) && !connection.IsGoOrCLibraryPeer() ||
		hasUserAgent(ctx, javaUserAgent) && !connection.IsJavaLibraryPeer() {
		return "", true
	}
	caller, _ := peer.FromContext(ctx)
	host, _, _ = net.SplitHostPort(caller.Addr.String())
	if net.ParseIP(host).IsLoopback() {
		host, _ = getHostName()
	}
	return host + "/" + getAuthority(ctx), false
}

func getAuthority(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), ",")
}

func hasCurrentTimestamp(operation *bigtablepb.Mutation) bool {
	return time.Since(time.UnixMicro(operation.GetSetCell().GetTimestampMicros())).Abs() < maxTimestampDistance
}

// hashCall returns the sources and writes that a resend of an unmarked call would repeat, and their
// hash with scope, which is compared across processes and releases.
func hashCall(scope string, sources []rowWrite, writes []pending.Write, omitsUnrepeatable bool) (repeatedSources []rowWrite, repeated []*pending.Write, hash uint64) {
	encoded := []byte(scope)
	for index, source := range sources {
		if hasToken(source) || omitsUnrepeatable && !isRepeatable(source) {
			continue
		}
		repeatedSources, repeated = append(repeatedSources, source), append(repeated, &writes[index])
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(writes[index].Digest))
	}
	return repeatedSources, repeated, xxhash.Sum64(encoded)
}

// fingerprintCall gives the writes of an unmarked call with a current timestamp their call
// fingerprints, unless claim.isDeliberate. claim may be nil. The caller runs endCall once each write has its outcome.
func (s *Server) fingerprintCall(ctx context.Context, sources []rowWrite, writes []pending.Write, claim *callClaim) (endCall func()) {
	if parseAttempt(ctx).isMarked {
		return func() {}
	}
	host, isProxied := getCallerHost(ctx)
	sources, repeated, hash := hashCall(host, sources, writes, mayLeaveReplyUnread(ctx))
	if !slices.ContainsFunc(sources, func(source rowWrite) bool { return slices.ContainsFunc(source.GetMutations(), hasCurrentTimestamp) }) {
		return func() {}
	}
	isNew, hasApplied := s.recentCalls.addCall(hash, !isProxied)
	isNew = isNew && (claim == nil || !claim.isDeliberate)
	// The ids of equal calls that two gateways issue in one microsecond may have the same random byte.
	randomBits, nonce := rand.Uint64()&^row.CallFingerprintMask, 1+rand.Uint64N(row.MaxCallNonce)
	for index, write := range repeated {
		if isNew {
			extension.SkipResend(write.Mutation, randomBits|(hash+uint64(index))&row.CallFingerprintMask, nonce)
		} else { // A matched write has the id of its record, which may have a fingerprint.
			extension.SkipResend(write.Mutation, 0, 0)
		}
	}
	hasStatus := func(code codes.Code) bool {
		return slices.ContainsFunc(repeated, func(write *pending.Write) bool { return write.Err != nil && classifyError(write.Err) == code })
	}
	return func() {
		// A client resends only the unavailable writes, and a part of a call has other fingerprints.
		isPartlyFinal := slices.ContainsFunc(repeated, func(write *pending.Write) bool { return classifyError(write.Err) != codes.Unavailable })
		hasEqualCall := hasApplied || claim != nil && claim.hasEqualCall
		for _, write := range repeated {
			// A proxy may forward an earlier attempt of the whole call after that part.
			if isNew && isPartlyFinal && (hasEqualCall || isProxied && classifyError(write.Err) == codes.Unavailable) {
				write.Err = markOutcomeUnknown(write.Err)
			}
		}
		// A client resends after Unavailable. A proxy confirms replies that it may still lose, even an Unknown.
		if isNew && hasStatus(codes.Unavailable) || isProxied {
			hasSuccess := slices.ContainsFunc(repeated, func(write *pending.Write) bool { return write.Err == nil })
			s.recentCalls.removeCall(hash, hasApplied || isProxied && (hasSuccess || hasStatus(codes.Unknown)))
		}
	}
}

// recentCalls has the hashes of the calls whose repetition at this gateway gets no fingerprint, so
// that it applies if it is deliberate. Package pending recognizes one that may be a resend.
// A hash with the value false is removed, but its call is running or has applied, and a proxy may have lost its caller.
// The hash of a proxied call never has the value true.
type recentCalls struct {
	mutex             sync.Mutex
	current, previous map[uint64]bool
	// startTime is when current was created.
	startTime time.Time
}

// addCall reports whether hash was absent or removed, and the hasApplied of its removeCall. Without isExempt, hash counts as removed.
func (r *recentCalls) addCall(hash uint64, isExempt bool) (isNew, hasApplied bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.startTime) > generationDuration || len(r.current) >= maxGenerationCallCount {
		r.current, r.previous, r.startTime = map[uint64]bool{}, r.current, time.Now()
	}
	isPresent, isKnown := r.current[hash]
	if !isKnown {
		isPresent, isKnown = r.previous[hash]
	}
	r.current[hash] = isExempt
	return !isPresent, isKnown && !isPresent
}

func (r *recentCalls) removeCall(hash uint64, hasApplied bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.current, hash)
	delete(r.previous, hash)
	if hasApplied {
		r.current[hash] = false
	}
}
