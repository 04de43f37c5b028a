package load

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const replacementCheckInterval = 200 * time.Millisecond

// DeclareReplacedDisks is the operator's step after the disks of a whole rack were replaced: the declaration that
// the status proposes for those of lostNames that run again, and that accepts no loss. It returns when they all run
// and nothing is awaited, or ctx ends. For fewer than three servers it does nothing, because they need no operator.
func (l *Load) DeclareReplacedDisks(ctx context.Context, lostNames []string) {
	for len(lostNames) >= placement.ReplicaCount && clock.Sleep(ctx, replacementCheckInterval) {
		status, err := l.administrator.GetStatus(ctx)
		isDown := func(server client.ServerStatus) bool { return !server.Live && slices.Contains(lostNames, server.Name) }
		isIntact := func(name string) bool { return !slices.Contains(lostNames, name) }
		switch remedy := status.Remedy; {
		case err != nil || slices.ContainsFunc(status.Servers, isDown):
		case len(status.Awaited) == 0:
			return
		case remedy != nil && !remedy.AcceptDataLoss && !slices.ContainsFunc(remedy.Names, isIntact):
			l.RecordEvent("declare_gone", strings.Join(remedy.Names, ","))
			_, _ = l.administrator.DeclareGone(ctx, remedy.Declaration) // The next status shows whether it is still due.
		}
	}
}
