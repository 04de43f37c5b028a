package memcluster

import (
	"context"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
)

// supervisorModel runs the successive supervisors of one process. They have a host
// of their own, so faults of the server's links do not affect them.
type supervisorModel struct {
	config            lease.SupervisorConfig
	serverLifetime    context.Context
	endServerLifetime context.CancelFunc
	current           atomic.Pointer[supervisorControls]
}

type supervisorControls struct{ kill, pause, reportDeath context.CancelFunc }

func (c *Cluster) newSupervisorModel(name string) *supervisorModel {
	m, doNothing := &supervisorModel{}, func() {}
	m.current.Store(&supervisorControls{doNothing, doNothing, doNothing})
	m.serverLifetime, m.endServerLifetime = context.WithCancel(context.Background())
	m.config = lease.SupervisorConfig{
		Shared: &lease.SharedState{}, IsStopped: func() bool { return false },
		Network: c.Fabric.GetHost(name + "-supervisor"), Logger: c.options.Logger.With("node", name),
	}
	return m
}

func (m *supervisorModel) getSupervision() lease.Supervision {
	return lease.Supervision{Shared: m.config.Shared, RunProcess: m.runProcess}
}

func (m *supervisorModel) runProcess(ctx context.Context, coordinators []string) error {
	lifetime, kill := context.WithCancel(context.Background())
	running, pause := context.WithCancel(lifetime)
	observedLifetime, reportDeath := context.WithCancel(m.serverLifetime)
	m.current.Store(&supervisorControls{kill, pause, reportDeath})
	context.AfterFunc(ctx, func() {
		if m.serverLifetime.Err() == nil { // The goroutines of a killed server have no effect.
			kill()
		}
	})
	config := m.config
	config.Coordinators, config.Died = coordinators, observedLifetime.Done()
	lease.Supervise(running, config)
	if running.Err() != nil {
		select {
		case <-lifetime.Done():
		case <-ctx.Done():
		}
	}
	return nil
}

// ReportDeath tells a server's supervisor that the process has died. Its goroutines
// go on, as the threads of a dying or resumed process do.
func (c *Cluster) ReportDeath(name string) { c.processes[name].supervisor.current.Load().reportDeath() }

// KillSupervisor ends a server's supervisor, if it has one.
func (c *Cluster) KillSupervisor(name string) error {
	c.processes[name].supervisor.current.Load().kill()
	return nil
}

// PauseSupervisor stops a server's supervisor, if it has one, until the server replaces it.
func (c *Cluster) PauseSupervisor(name string) error {
	c.processes[name].supervisor.current.Load().pause()
	return nil
}
