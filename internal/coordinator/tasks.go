package coordinator

import (
	"context"
	"log/slog"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// taskGroup runs the goroutines of one term of leadership.
type taskGroup struct {
	// ctx ends with the term.
	ctx        context.Context
	logger     *slog.Logger
	goroutines sync.WaitGroup
	isRunning  syncutil.Map[taskID, bool]
}

// taskID names a background task. At most one task runs per id.
type taskID struct {
	kind string
	id   uint64
}

// startTask calls run in a goroutine, unless that task is running. A task that
// ends is started again by the next reconcile pass that calls for it.
func (g *taskGroup) startTask(kind string, id uint64, run func(ctx context.Context, id uint64) error) {
	task := taskID{kind, id}
	if _, wasRunning := g.isRunning.SetIfAbsent(task, true); wasRunning {
		return
	}
	g.goroutines.Go(func() {
		defer g.isRunning.Delete(task)
		if err := run(g.ctx, id); err != nil && g.ctx.Err() == nil {
			g.logger.Warn("task failed and will be repeated", "task", kind, "id", id, "error", err)
		}
	})
}

// startLiveTask is startTask for work on a live incarnation, which ends at its fence.
func (g *taskGroup) startLiveTask(c clusterView, kind string, incarnation uint64, run func(context.Context, *pb.Server) error) {
	server, unfenced := c.getLiveServer(incarnation)
	g.startTask(kind, incarnation, func(ctx context.Context, _ uint64) error {
		ctx, cancel := syncutil.LinkContexts(ctx, unfenced)
		defer cancel()
		if err := run(ctx, server); unfenced.Err() == nil {
			return err
		}
		return nil
	})
}
