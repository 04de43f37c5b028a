package fault

import (
	"context"
	"errors"
)

// SupervisorController is a Cluster that can fail a server's supervisor and its
// serving process separately. ResumeNode ends both kinds of pause.
type SupervisorController interface {
	KillSupervisor(name string) error
	PauseSupervisor(name string) error
	PauseServingProcess(name string) error
}

// DatagramDropper is a Cluster that can drop datagrams while connections work.
type DatagramDropper interface {
	SetDatagramLoss(name string, fraction float64)
}

func (i *Injector) pauseServingProcess(_ context.Context, server string) error {
	i.deferUnlessStopped(server, func() error { return i.cluster.ResumeNode(server) })
	return i.cluster.(SupervisorController).PauseServingProcess(server)
}

func (i *Injector) killSupervisor(_ context.Context, server string) error {
	return errors.Join(i.cluster.(SupervisorController).KillSupervisor(server), i.killInHalfOfCases(server))
}

func (i *Injector) pauseSupervisor(_ context.Context, server string) error {
	i.deferUnlessStopped(server, func() error { return i.cluster.ResumeNode(server) })
	return errors.Join(i.cluster.(SupervisorController).PauseSupervisor(server), i.killInHalfOfCases(server))
}

func (i *Injector) killInHalfOfCases(server string) error {
	if i.random.DrawChance(2) {
		return nil
	}
	return i.killNodes(server)
}

func (i *Injector) dropDatagrams(_ context.Context, node string) error {
	dropper := i.cluster.(DatagramDropper)
	dropper.SetDatagramLoss(node, DrawOne(i.random, 0.3, 1))
	i.endFunctions = append(i.endFunctions, func() error {
		dropper.SetDatagramLoss(node, 0)
		return nil
	})
	return nil
}
