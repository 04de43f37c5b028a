package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

const (
	protocolVersion = 3
	serviceName     = "Generator"
	redialInterval  = 200 * time.Millisecond
)

var errNotConfigured = errors.New("generator received a phase before its configuration")

// Identity is a generator's position in the fleet, as its operator stated it.
type Identity struct {
	Index, Count int
}

// Greeting is a generator's reply to the leader's first call.
type Greeting struct {
	Identity
	ProtocolVersion int
}

// Empty is the argument or result of a call that has none.
type Empty struct{}

// Join connects to the leader, waiting until it listens, and serves its calls
// until it ends the benchmark.
func Join(ctx context.Context, network transport.Network, leaderAddress string, identity Identity, store driver.Store) error {
	dialContext, cancel := context.WithTimeout(ctx, JoinTimeout)
	defer cancel()
	for {
		conn, err := network.Dial(dialContext, leaderAddress)
		if err == nil {
			return serveLeader(ctx, conn, identity, store)
		}
		if !clock.Sleep(dialContext, redialInterval) {
			return fmt.Errorf("connect to leader %s: %w", leaderAddress, err)
		}
	}
}

func serveLeader(ctx context.Context, conn net.Conn, identity Identity, store driver.Store) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	s := &service{ctx: ctx, identity: identity, store: store}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, s); err != nil {
		return err
	}
	server.ServeConn(cancellingConn{conn, cancel})
	if !s.isFinished.Load() {
		return errors.New("the leader disconnected before the benchmark finished")
	}
	return nil
}

// cancellingConn ends the running phase when the leader disconnects.
type cancellingConn struct {
	io.ReadWriteCloser
	cancel context.CancelFunc
}

func (c cancellingConn) Read(buffer []byte) (int, error) {
	count, err := c.ReadWriteCloser.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return count, err
}

// service exposes a generator's phases in the form that net/rpc requires.
type service struct {
	ctx        context.Context
	identity   Identity
	store      driver.Store
	generator  atomic.Pointer[generator.Generator]
	isFinished atomic.Bool
}

func (s *service) runPhase(phase func(*generator.Generator) error) error {
	configured := s.generator.Load()
	if configured == nil {
		return errNotConfigured
	}
	return phase(configured)
}

func (s *service) GetGreeting(_ Empty, greeting *Greeting) error {
	*greeting = Greeting{s.identity, protocolVersion}
	return nil
}

func (s *service) SetConfig(config generator.Config, _ *Empty) error {
	config.Index, config.Count = s.identity.Index, s.identity.Count
	s.generator.Store(generator.New(config, s.store))
	return nil
}

func (s *service) LoadStep(step generator.LoadStep, _ *Empty) error {
	return s.runPhase(func(g *generator.Generator) error { return g.LoadRows(s.ctx, step) })
}

func (s *service) RunTrial(trial generator.Trial, usage *generator.Usage) error {
	return s.runPhase(func(g *generator.Generator) (err error) {
		*usage, err = g.RunTrial(s.ctx, trial)
		return err
	})
}

func (s *service) TakeProgress(_ Empty, progress *measure.Progress) error {
	return s.runPhase(func(g *generator.Generator) error {
		*progress = g.TakeProgress()
		return nil
	})
}

func (s *service) SummarizeTrial(grouping measure.Grouping, summary *measure.Summary) error {
	return s.runPhase(func(g *generator.Generator) error {
		*summary = g.SummarizeTrial(grouping)
		return nil
	})
}

func (s *service) SendAgingWrites(step generator.AgingStep, _ *Empty) error {
	return s.runPhase(func(g *generator.Generator) error { return g.SendAgingWrites(s.ctx, step) })
}

func (s *service) VerifyMeters(meters []dataset.MeterRange, verification *generator.Verification) error {
	return s.runPhase(func(g *generator.Generator) (err error) {
		*verification, err = g.VerifyRows(s.ctx, meters)
		return err
	})
}

func (s *service) FinishBenchmark(Empty, *Empty) error {
	s.isFinished.Store(true)
	return nil
}
