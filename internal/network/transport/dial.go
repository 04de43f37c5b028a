package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

// connectAttemptTimeout replaces the kernel's exponential SYN back-off.
const connectAttemptTimeout = time.Second

// connectTimer is the context value of WithConnectTimeout.
type connectTimer struct {
	*time.Timer
	timeout time.Duration
}

type connectTimerKey struct{}

// WithConnectTimeout returns a context for Dial that ends after timeout, with the
// cause context.DeadlineExceeded. The time to resolve a host name does not count.
func WithConnectTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := connectTimer{time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }), timeout}
	return context.WithValue(ctx, connectTimerKey{}, timer), func() {
		timer.Stop()
		cancel(nil)
	}
}

// Dial implements Network. It tries the host's addresses in turn, each for
// connectAttemptTimeout, and repeats that until ctx ends while one is silent.
func (t TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hostAddresses, err := t.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: connectAttemptTimeout, KeepAlive: keepAliveIdle}
	for {
		var dialErr error
		isSilent := false
		for _, hostAddress := range hostAddresses {
			conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(hostAddress, port))
			if err == nil {
				return t.newConn(conn.(*net.TCPConn), true)
			}
			// A refusal at one address does not show that a silent one has no process.
			if netError, ok := errors.AsType[net.Error](err); ok && netError.Timeout() || ctx.Err() != nil {
				dialErr, isSilent = err, true
			} else if dialErr == nil {
				dialErr = err
			}
		}
		if !isSilent || ctx.Err() != nil {
			return nil, dialErr
		}
	}
}

// resolveHost is bounded by the resolver's own timeouts. An empty host is the local one.
func (t TCP) resolveHost(ctx context.Context, host string) ([]string, error) {
	if host == "" || net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	if timer, ok := ctx.Value(connectTimerKey{}).(connectTimer); ok {
		timer.Stop()
		defer timer.Reset(timer.timeout)
	}
	return getHostCache(t.Resolver, host).lookUpAddresses(ctx)
}
