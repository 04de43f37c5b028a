package lease

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// maxDatagramsPerTick keeps a flood from delaying the heartbeats.
const maxDatagramsPerTick = 1024

// AgentConfig configures an Agent.
type AgentConfig struct {
	ProcessID    uint64
	Coordinators *metastore.CoordinatorDirectory
	// Servers supplies the replicas' addresses.
	Servers *membership.Directory
	// Network carries the agent's own connections, which no other traffic shares.
	Network transport.Network
	// Socket receives at the number of the peer port, and the agent closes it. Without
	// one, the agent uses only connections, and so maxSilenceTimeout.
	Socket transport.DatagramSocket
	// Shared is nil for a process without a supervisor.
	Shared *SharedState
	// Time receives the clock readings of the coordinators.
	Time   *clustertime.Clock
	Logger *slog.Logger
}

// Agent is a server process's part of the protocol: it renews the lease of the current
// incarnation, and grants to the incarnations whose logs the process stores.
//
// One goroutine reads the datagrams, counts silence and sends, once a tick and without
// allocating. A timer wakes it ahead of the queued goroutines, so load does not starve it;
// and if it stalls, it counts no silence.
type Agent struct {
	config     AgentConfig
	pool       *rpc.Pool
	stopTicks  context.CancelFunc
	goroutines sync.WaitGroup
	waitCount  atomic.Uint64

	// mutex also guards the lessee and its links.
	mutex   sync.Mutex
	lessee  *Lessee // nil between incarnations
	grantor replicaGrantor
	timeout silenceTimeout
	buffer  [datagramBytes + 1]byte
}

// StartAgent starts an agent without a lessee. The server's previous process must have ended.
func StartAgent(config AgentConfig) *Agent {
	config.Shared = cmp.Or(config.Shared, &SharedState{})
	a := &Agent{
		config: config, pool: rpc.NewPool(config.Network),
		grantor: newReplicaGrantor(), timeout: newSilenceTimeout(clock.GetUptime()),
	}
	a.startTicks()
	return a
}

func (a *Agent) startTicks() {
	ctx, cancel := context.WithCancel(context.Background())
	a.stopTicks = cancel
	a.goroutines.Go(func() {
		ticker := time.NewTicker(tickInterval)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			a.runTick()
		}
	})
}

// Register adds the agent's method to a server's peer port.
func (a *Agent) Register(server *rpc.Server) {
	server.Handle(rpc.MethodReplicaHeartbeat, a.serveHeartbeat)
}

// Close ends the current lease without a surrender, and stops granting by datagram.
func (a *Agent) Close() {
	a.mutex.Lock()
	if a.lessee != nil {
		a.lessee.replicas = nil // They receive no surrender.
		a.lessee.endLease()
	}
	a.mutex.Unlock()
	a.stopTicks()
	a.goroutines.Wait()
	a.pool.Close()
	if a.config.Socket != nil {
		_ = a.config.Socket.Close() // It has no buffered output.
	}
}

// GetSilenceTimeout returns how long this server may now be silent before its replicas accuse it.
func (a *Agent) GetSilenceTimeout() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.timeout.duration
}

// BeginTakeover raises this server's silence timeout to takeoverTimeout for takeoverPeriod.
func (a *Agent) BeginTakeover() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.timeout.takeoverTime = takeoverPeriod
}

// GetWaitCount returns how many calls of WaitUntilValid have found the lease lapsed.
func (a *Agent) GetWaitCount() uint64 { return a.waitCount.Load() }

func (a *Agent) runTick() {
	a.config.Shared.lesseeTickCount.Add(1)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.grantor.addTick()
	if a.config.Socket != nil {
		a.receiveDatagrams()
	}
	now := clock.GetUptime()
	a.timeout.addTick(now)
	if a.lessee == nil || len(a.lessee.segments) == 0 {
		a.timeout.recordGrant(now) // Only a stall of this process is then a delay.
	}
	a.grantor.updateAccused(a.timeout.duration)
	if a.lessee != nil {
		a.lessee.renewLease(now)
	}
}

// receiveDatagrams identifies a sender by its tag, never by its address.
func (a *Agent) receiveDatagrams() {
	for range maxDatagramsPerTick {
		byteCount, source, isReceived := a.config.Socket.ReceiveDatagram(a.buffer[:])
		if !isReceived {
			return
		}
		datagram := a.buffer[:byteCount]
		switch kind, decoded := decodeDatagram(datagram); {
		case kind == kindHeartbeat:
			if grant := a.grantor.answerDatagram(datagram, decoded); grant != nil {
				a.config.Socket.SendDatagram(grant, source)
			}
		case kind == kindSurrender:
			a.grantor.handleSurrender(datagram, decoded)
		case kind == kindGrant && a.lessee != nil:
			a.lessee.handleDatagram(datagram, decoded)
		}
	}
}
