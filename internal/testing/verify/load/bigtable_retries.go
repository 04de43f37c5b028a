package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/cookiecall"
)

const (
	// attemptTimeout is shorter than some failovers, so that writes with a token
	// also end with an unknown outcome.
	attemptTimeout = 2 * time.Second
	attemptPause   = 20 * time.Millisecond
	// maxUnknownCount bounds the attempts with one token. A token whose start time
	// a region has forgotten has an unknown outcome every time.
	maxUnknownCount = 5
)

// googleRetryCodes are those after which Google's Go client repeats a read or an
// unconditional write by default.
var googleRetryCodes = []codes.Code{codes.Unavailable, codes.Aborted, codes.DeadlineExceeded}

// bigtableCaller trusts the statuses, so that the history checks them: a write
// that the gateway answers with Unavailable is recorded as not applied.
type bigtableCaller struct {
	// usesGoogleRetries selects the behavior of Google's clients: no tokens, and a resend even if the write may have applied.
	usesGoogleRetries bool
	// usesCookies is set for Go's and Java's, which also obey RetryInfo. isProxied makes the gateway require a cookie for every write.
	usesCookies, isProxied bool
	// hasAttemptTimeout is set for all of them but Go's.
	hasAttemptTimeout bool
	connection        *grpc.ClientConn
}

// addressedCredentials keep the dialed address as the authority of each call, which gRPC would replace by the
// TLS server name. A gateway refuses writes without a cookie or a token unless the authority is its own.
type addressedCredentials struct {
	credentials.TransportCredentials
	serverName string
}

// Info implements credentials.TransportCredentials.
func (addressedCredentials) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

// ClientHandshake implements credentials.TransportCredentials.
func (c addressedCredentials) ClientHandshake(ctx context.Context, _ string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.TransportCredentials.ClientHandshake(ctx, c.serverName, raw)
}

// dialBigtable gives the clients these behaviors in turn: Go's, tokens, Python's, and Java's behind a proxy. Each second one's connections fail.
func dialBigtable(config client.Config, address string, clientIndex int) (*bigtableCaller, error) {
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = addressedCredentials{credentials.NewTLS(config.TLS), config.TLS.ServerName}
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(security), grpc.WithContextDialer(config.Network.Dial),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: attemptPause, Multiplier: 2, MaxDelay: time.Second}, MinConnectTimeout: attemptTimeout}))
	behavior := clientIndex % 4
	return &bigtableCaller{
		usesGoogleRetries: behavior != 1, usesCookies: behavior == 0 || behavior == 3, isProxied: behavior == 3, hasAttemptTimeout: behavior != 0, connection: connection,
	}, err
}

// issueToken returns nil for a caller that behaves like Google's clients.
func (c *bigtableCaller) issueToken() *bigtablepb.Idempotency {
	if c.usesGoogleRetries {
		return nil
	}
	return &bigtablepb.Idempotency{Token: []byte(rand.Text()), StartTime: timestamppb.Now()}
}

// attemptFunc makes one call with the given options.
type attemptFunc func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) error

// repeatAttempts returns an error of the kinds of package client.
func (c *bigtableCaller) repeatAttempts(ctx context.Context, isWrite, isIdempotent bool, attempt attemptFunc) error {
	// Without a language, a write without a cookie or token would need --exclusive-address on loopback too.
	ctx = metadata.AppendToOutgoingContext(ctx, "x-goog-api-client", "gl-go/"+strings.TrimPrefix(runtime.Version(), "go"))
	if c.isProxied && isIdempotent { // Any other call would need a gateway with --single-proxy.
		ctx = metadata.AppendToOutgoingContext(ctx, "via", "2.0 proxy")
	}
	var cookies cookiecall.Cookies
	for unknownCount := 0; ; {
		mayHaveApplied, err := c.makeAttempt(ctx, &cookies, attempt)
		failure, isStatus := status.FromError(err)
		retryDelay, hasRetryInfo := cookiecall.GetRetryDelay(err)
		mayRetry, isUnknown := slices.Contains(googleRetryCodes, failure.Code()) || hasRetryInfo, isWrite && mayHaveApplied
		if err == nil || !isStatus || !isUnknown && !mayRetry && failure.Code() != codes.Canceled {
			return err
		}
		if isUnknown {
			unknownCount++
		}
		if c.usesGoogleRetries {
			mayRetry = mayRetry && isIdempotent
		} else {
			mayRetry = unknownCount == 0 || isIdempotent && unknownCount < maxUnknownCount
		}
		if !hasRetryInfo {
			retryDelay = attemptPause
		}
		if mayRetry && clock.Sleep(ctx, retryDelay) {
			continue
		}
		if unknownCount > 0 {
			return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
		}
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
}

func (c *bigtableCaller) makeAttempt(ctx context.Context, cookies *cookiecall.Cookies, attempt attemptFunc) (mayHaveApplied bool, err error) {
	if c.hasAttemptTimeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
	}
	if c.usesCookies {
		ctx = cookies.AddHeaders(ctx)
	}
	var header, trailer metadata.MD
	var server peer.Peer
	err = attempt(ctx, bigtablepb.NewBigtableClient(c.connection), grpc.Header(&header), grpc.Trailer(&trailer), grpc.Peer(&server))
	cookies.StoreCookies(header, trailer)
	// A status without a trailer is gRPC's own, and one without a peer was not sent.
	return status.Code(err) == codes.Unknown || len(trailer) == 0 && server.Addr != nil, err
}
