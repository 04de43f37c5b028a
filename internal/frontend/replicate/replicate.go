// Package replicate keeps a table equal to one of another cluster. It copies a snapshot, and
// then applies the changes since in rounds. docs/replication.md describes its use.
//
// Invariants:
//   - The copy has every change that its stored progress calls applied, and none after the
//     pending ones. A round is stored as pending before its first write.
//   - A row of the copy only moves to later states of the source's row. A repeated round ends
//     at the same cursor, writes each row once and atomically, and deletes no range with a row
//     that it has written.
//   - Only the holder of the copy's writer token changes it. A process replaces the token when
//     it starts and after each failure, so no delayed write follows a later one.
package replicate

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ErrSuperseded ends a process that may no longer write the copy.
var ErrSuperseded = errors.New("the copy was promoted or dropped, or a later `regiondb replicate` writes it")

// Options configure Run.
type Options struct {
	// Transfer applies to the first copy.
	Transfer backup.Options
	Monitor  *consumer.Monitor
	// IsOnce makes Run return when the copy has every change that was acknowledged before the call.
	IsOnce bool
}

// replicator is the state of one Run.
type replicator struct {
	Options
	source, destination    *client.Client
	tableName              string
	isSourceCopy           bool
	unprotectedCopyEndTime int64
	history                *consumer.HistoryGuard
	// ownTokens are the writer token that the process found first, and those that it has drawn.
	ownTokens map[uint64]bool
	// copyStartTime is the destination's cluster time when the process first found no copy, or zero.
	copyStartTime int64
}

// Run creates the copy of tableName in destination unless it exists, and keeps it current until
// ctx ends or no retry can help.
func Run(ctx context.Context, source, destination *client.Client, tableName string, options Options) error {
	// A wrong address fails here, where a later outage is waited for.
	sourceInfo, err := source.Table(tableName).Describe(ctx)
	if err != nil {
		return fmt.Errorf("source cluster: %w", err)
	}
	history := consumer.NewHistoryGuard(source) // Before the first reply, a starting server would pass for a wrong address.
	if _, err := destination.ListTables(ctx); err != nil {
		return fmt.Errorf("destination cluster: %w", err)
	}
	if err := options.Monitor.RetryTransient(ctx, func() error { return checkDirection(ctx, source, destination, sourceInfo) }); err != nil {
		return err
	}
	r := &replicator{Options: options, source: source, destination: destination, tableName: tableName, isSourceCopy: sourceInfo.IsFollower, history: history, ownTokens: map[uint64]bool{}}
	r.unprotectedCopyEndTime = extension.GetStoredTable(sourceInfo).GetUnprotectedCopyEndTime()
	err = r.Monitor.RetryTransient(ctx, func() error {
		writer, err := r.acquireCopy(ctx)
		if err != nil {
			return err
		}
		return r.followChanges(ctx, writer)
	})
	switch {
	case consumer.IsGap(err):
		return fmt.Errorf("%w; the copy cannot catch up: drop it in the destination cluster, and replicate again", err)
	case errors.Is(err, client.ErrInvalid) && len(r.ownTokens) > 0:
		if info, describeErr := destination.Table(tableName).Describe(ctx); describeErr == nil && !r.ownsCopy(info) {
			return ErrSuperseded
		}
	}
	return err
}

func (r *replicator) ownsCopy(info client.TableInfo) bool {
	return r.ownTokens[extension.GetFollower(info).WriterToken]
}

// acquireCopy returns when no server accepts an earlier writer token.
func (r *replicator) acquireCopy(ctx context.Context) (*copyWriter, error) {
	table, isFirst := r.destination.Table(r.tableName), len(r.ownTokens) == 0
	info, err := table.Describe(ctx)
	if errors.Is(err, client.ErrTableNotFound) && isFirst {
		if err = r.createCopy(ctx); err == nil || errors.Is(err, client.ErrAlreadyExists) {
			info, err = table.Describe(ctx)
			err = wrapConflict(err, client.ErrTableNotFound) // Another process is creating it.
		} else {
			return nil, err
		}
	}
	follower := extension.GetFollower(info)
	switch {
	case err != nil && !errors.Is(err, client.ErrTableNotFound):
		return nil, err
	case isFirst && !info.IsFollower:
		return nil, fmt.Errorf("table %q %w in the destination cluster, and is no copy or was promoted; drop it to replicate again", r.tableName, client.ErrAlreadyExists)
	case !isFirst && !r.ownsCopy(info):
		return nil, ErrSuperseded
	}
	store := newProgressStore(r.destination, r.tableName, follower.Id)
	if isFirst && r.copyStartTime != 0 {
		if stored, err := store.loadProgress(ctx); err != nil {
			return nil, err
		} else if stored.CreatorStartTime == 0 || stored.CreatorStartTime > r.copyStartTime {
			return nil, ErrSuperseded
		}
	}
	newToken := drawNonzero()
	r.ownTokens[follower.WriterToken], r.ownTokens[newToken] = true, true
	if err := replaceToken(ctx, r.destination, r.tableName, follower.WriterToken, newToken); err != nil {
		if latest, describeErr := table.Describe(ctx); describeErr == nil && extension.GetFollower(latest).WriterToken != follower.WriterToken {
			err = wrapConflict(err, client.ErrInvalid) // The next attempt finds out whose token it is.
		}
		return nil, err
	}
	writer := &copyWriter{
		source: extension.WithRaisedUntil(r.source.Table(r.tableName)), table: extension.WithWriterToken(table, newToken),
		tableName: r.tableName, sourceCluster: r.source, store: store, logger: r.Monitor.Logger, sourceClock: sourceClock{writerToken: newToken}, isSourceCopy: r.isSourceCopy,
		unprotectedCopyEndTime: r.unprotectedCopyEndTime, history: r.history,
	}
	writer.progress, err = writer.store.loadProgress(ctx)
	writer.progress.CreatorStartTime = r.copyStartTime
	writer.sourceClusterID, writer.sourceTableID = writer.progress.Applied.ClusterID, writer.progress.Applied.TableID
	return writer, err
}

// wrapConflict turns an error of the given kind into one that is retried.
func wrapConflict(err, kind error) error {
	if errors.Is(err, kind) {
		return fmt.Errorf("%w: %s", client.ErrConflict, err.Error())
	}
	return err
}

func drawNonzero() uint64 { return rand.Uint64() | 1 }

// replaceToken promotes the table if newToken is zero.
func replaceToken(ctx context.Context, cluster *client.Client, tableName string, token, newToken uint64) error {
	alter := &pb.AlterTable{WriterToken: token, NewWriterToken: &newToken}
	_, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_AlterTable{AlterTable: alter}})
	return err
}

// createCopy stores the progress first, so the table exists only complete and with its cursor.
func (r *replicator) createCopy(ctx context.Context) error {
	if r.copyStartTime == 0 {
		now, err := consumer.GetClusterTime(ctx, r.destination, "")
		if err != nil {
			return err
		}
		r.copyStartTime = now.UnixMicroseconds
	}
	r.Monitor.Logger.Info("copying a snapshot")
	return backup.Copy(ctx, r.source, r.destination, r.tableName, r.Transfer, func(ctx context.Context, snapshotName string, cursor client.ChangeCursor) error {
		follower := &pb.Follower{Id: drawNonzero(), WriterToken: drawNonzero()}
		first := progress{Applied: cursor, TimestampMark: new(int64), CreatorStartTime: r.copyStartTime}
		if err := r.history.RenewPosition(ctx, &first.SourcePosition); err != nil {
			return err
		}
		if err := newProgressStore(r.destination, r.tableName, follower.Id).createProgress(ctx, first); err != nil {
			return err
		}
		restore := &pb.RestoreSnapshot{Name: snapshotName, Follower: follower}
		_, err := extension.CallAdmin(r.destination, ctx, &pb.AdminRequest{Table: r.tableName, Operation: &pb.AdminRequest_RestoreSnapshot{RestoreSnapshot: restore}})
		return err
	})
}

func (r *replicator) followChanges(ctx context.Context, writer *copyWriter) error {
	r.Monitor.SetWatermark(writer.progress.Applied.GetWatermark())
	if err := writer.repeatPendingRound(ctx); err != nil {
		return err
	}
	if err := writer.checkSourceHistory(ctx); err != nil {
		return err
	}
	defer writer.followDefinition(ctx)()
	if err := r.applyRounds(ctx, writer, client.ChangeOptions{Follow: !r.IsOnce, Consumer: r.Monitor.Name}, 0); err != nil {
		return err
	}
	if err := writer.renewSourcePosition(ctx); err != nil {
		return err
	}
	return writer.store.storeProgress(ctx, writer.progress)
}

// errFamiliesAtBarrier ends a feed with Until, which can pass a change of families in only some regions.
var errFamiliesAtBarrier = errors.New("a change of families is in progress at the time of a range deletion")

// applyRounds applies a feed. The range deletions up to passedBarrier wait for no other change.
func (r *replicator) applyRounds(ctx context.Context, writer *copyWriter, options client.ChangeOptions, passedBarrier int64) error {
	for {
		barrier, err := r.applyRoundsToBarrier(ctx, writer, options, passedBarrier)
		if barrier == 0 || err != nil {
			return err
		}
		now, err := consumer.GetClusterTime(ctx, r.source, "")
		if err == nil && barrier <= now.UnixMicroseconds { // Idle regions would not reach a later time.
			if err = r.applyRounds(ctx, writer, client.ChangeOptions{Until: barrier - 1}, passedBarrier); err == nil {
				err = r.applyRounds(ctx, writer, client.ChangeOptions{Until: barrier}, barrier)
			}
		}
		if err != nil && !errors.Is(err, errFamiliesAtBarrier) {
			return err
		}
		passedBarrier = barrier
	}
}

// applyRoundsToBarrier returns zero at the end of the feed.
func (r *replicator) applyRoundsToBarrier(ctx context.Context, writer *copyWriter, options client.ChangeOptions, passedBarrier int64) (barrier int64, _ error) {
	options.IgnoresFamilyOrder = true // dividesFamilyChange rejects such a round below.
	readChanges := func(ctx context.Context) iter.Seq2[*client.ChangeBatch, error] {
		return writer.source.ReadChanges(ctx, writer.progress.Applied, options)
	}
	var held []client.Change
	for batch, err := range consumer.ReadAhead(ctx, readChanges) {
		if err != nil {
			_ = writer.storeFinalProgress(ctx) // Without it, the next writer repeats the last round.
			return 0, err
		}
		batch, held = selectRound(held, batch)
		if options.Until != 0 && dividesFamilyChange(batch.Changes) {
			return 0, errFamiliesAtBarrier
		}
		if barrier, err = writer.checkProtection(ctx, batch, passedBarrier); barrier != 0 || err != nil {
			return barrier, err
		}
		if err := writer.applyRound(ctx, batch); err != nil {
			return 0, err
		}
		r.Monitor.SetWatermark(batch.Cursor.GetWatermark())
	}
	return 0, nil
}
