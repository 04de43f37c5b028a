package extension

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/client"
)

// coordinatorTimeout outlasts the attempt at one silent server.
const coordinatorTimeout = 3 * time.Second

// FetchCurrentOrLastKnown returns the result of fetchCurrent, which needs the coordinators, or that of fetchLastKnown
// if they have not answered within coordinatorTimeout. It is for results whose staleness no server would detect.
func FetchCurrentOrLastKnown[T any](ctx context.Context, fetchCurrent, fetchLastKnown func(context.Context) (T, error)) (T, error) {
	attemptCtx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	deadline, _ := attemptCtx.Deadline()
	// A server's reply to the deadline can precede the context's timer.
	if result, err := fetchCurrent(attemptCtx); err == nil || time.Now().Before(deadline) || ctx.Err() != nil {
		return result, err
	}
	return fetchLastKnown(ctx)
}

// ListRecentTables is [client.Client.ListTables] that also works without the coordinators. It may then miss the latest tables.
func ListRecentTables(ctx context.Context, cluster *client.Client) ([]client.TableInfo, error) {
	return FetchCurrentOrLastKnown(ctx, cluster.ListTables, func(ctx context.Context) ([]client.TableInfo, error) {
		return functions.ListLastKnownTables(cluster, ctx)
	})
}
