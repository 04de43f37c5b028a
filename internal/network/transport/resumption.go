package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// sessionLifetime is how long dials resume after a full handshake. A resumed connection
// has that handshake's identity, so this bounds the delay until a replaced certificate applies.
const sessionLifetime = 10 * time.Second

// ResumingTLS is a TLS network whose dials resume the session of an earlier connection
// to any server, which makes a handshake about three times cheaper. It changes nothing
// if DialConfig disables or caches sessions itself. See journal/cold-start.md.
type ResumingTLS struct {
	TLS

	mutex  sync.Mutex
	cache  *sessionCache
	expiry time.Time
}

// Dial implements Network.
func (n *ResumingTLS) Dial(ctx context.Context, address string) (net.Conn, error) {
	config := n.DialConfig
	if !config.SessionTicketsDisabled && config.ClientSessionCache == nil {
		cache := n.getSessionCache()
		config = config.Clone()
		config.ClientSessionCache = cache
		// The session's secret already comes from the default hybrid key exchange, which
		// costs five times as much.
		if cache.session.Load() != nil && config.CurvePreferences == nil {
			config.CurvePreferences = []tls.CurveID{tls.CurveP256}
		}
	}
	return TLS{Base: n.Base, DialConfig: config}.Dial(ctx, address)
}

func (n *ResumingTLS) getSessionCache() *sessionCache {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if now := time.Now(); now.After(n.expiry) {
		n.cache, n.expiry = new(sessionCache), now.Add(sessionLifetime)
	}
	return n.cache
}

// sessionCache is a tls.ClientSessionCache with one session for all servers. crypto/tls
// offers it only to a server whose name the session's certificate has.
type sessionCache struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (c *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.session.Load()
	return session, session != nil
}

func (c *sessionCache) Put(_ string, session *tls.ClientSessionState) { c.session.Store(session) }
