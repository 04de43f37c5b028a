package fault

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// crashOwnerOfStaleStandbys withholds what owner sends to another server, so that the
// standbys there miss records and manifests, and then crashes owner.
func (i *Injector) crashOwnerOfStaleStandbys(ctx context.Context, owner string) error {
	err := i.addCuts(ctx, listCuts([]string{owner}, i.drawOtherServer(owner)))
	clock.Sleep(ctx, i.random.DrawDuration(3*time.Second))
	return errors.Join(err, i.crashNodes(owner))
}

// crashOwnerOfLostStandbys restarts another server, and crashes owner before, while or
// soon after the standbys that were there are rebuilt. Meanwhile owner may have
// promoted standbys of that server's regions.
func (i *Injector) crashOwnerOfLostStandbys(ctx context.Context, owner string) error {
	successors := i.drawOtherServer(owner)
	err := errors.Join(i.crashNodes(successors...), i.startNodes(ctx, successors...))
	clock.Sleep(ctx, i.random.DrawDuration(time.Second, adaptationTime))
	return errors.Join(err, i.crashNodes(owner))
}

// drawOtherServer returns one running server, or none if only server runs.
func (i *Injector) drawOtherServer(server string) []string {
	others := DrawOrder(i.random, excludeName(i.listRunningServers(), server))
	return others[:min(1, len(others))]
}
