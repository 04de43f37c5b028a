package fault

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// This file has the faults that repeat within the recovery from their previous occurrence.

// repeatFault calls injectOnce three to six times, with a pause of up to maxGap after each.
func (i *Injector) repeatFault(ctx context.Context, maxGap time.Duration, injectOnce func() error) error {
	for range 3 + i.random.IntN(4) {
		if err := injectOnce(); err != nil {
			return err
		}
		clock.Sleep(ctx, i.random.DrawDuration(maxGap))
	}
	return nil
}

// drawLeaseDuration is within a fifth of a silence timeout or of the length of a lease.
func (i *Injector) drawLeaseDuration() time.Duration {
	bound := DrawOne[time.Duration](i.random, 50, 100, 250, 450, 500, 900) * time.Millisecond
	return bound*4/5 + i.random.DrawDuration(bound*2/5)
}

// killChain kills first, and up to three further nodes within 300 ms.
func (i *Injector) killChain(ctx context.Context, first string) error {
	err := i.killNodes(first)
	for _, node := range DrawOrder(i.random, i.listRunningNodes())[:1+i.random.IntN(3)] {
		clock.Sleep(ctx, i.random.DrawDuration(100*time.Millisecond))
		err = errors.Join(err, i.killNodes(node))
	}
	return err
}

func (i *Injector) pauseRepeatedly(ctx context.Context, node string) error {
	return i.repeatFault(ctx, 300*time.Millisecond, func() error {
		err := i.cluster.PauseNode(node)
		clock.Sleep(ctx, i.drawLeaseDuration())
		return errors.Join(err, i.cluster.ResumeNode(node))
	})
}

func (i *Injector) crashRepeatedly(ctx context.Context, node string) error {
	return i.repeatFault(ctx, time.Second, func() error { return i.crashAndStartNode(ctx, node) })
}

func (i *Injector) isolateRepeatedly(ctx context.Context, node string) error {
	return i.repeatFault(ctx, time.Second, func() error {
		err := i.isolateNode(ctx, node)
		clock.Sleep(ctx, i.drawLeaseDuration())
		clear(i.cuts)
		return errors.Join(err, i.cluster.RemoveCuts(ctx))
	})
}
