package bigtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// maxPositionCount bounds the pages of a round. A partition with more regions is split.
	maxPositionCount = 16
	// maxTokenPositionCount bounds the size of a token. Regions that merge under a backlog keep their positions until that has passed them.
	maxTokenPositionCount = 4 * maxPositionCount
	// A table starts with one partition per region, up to about this many.
	targetPartitionCount     = 64
	defaultHeartbeatInterval = 5 * time.Second
	// changeOverheadBytes is the size of a client.Change.
	changeOverheadBytes = 256
	// positionBytes is the memory of a decoded page of small changes.
	positionBytes = 2 * pageBytes
	// maxStatusBytes keeps the trailers of a status within the 8 KiB that gRPC clients accept.
	maxStatusBytes = 7 << 10
	// batchTimeout is how long a stream keeps a batch for a caller that does not read.
	batchTimeout = 250 * time.Millisecond
)

var (
	errStreamClosed  = errors.New("the change stream has sent its CloseStream")
	errTooManyRanges = errors.New("the feed exceeds maxPositionCount or maxTokenPositionCount")
)

// changeStreamRequest is a request of either method. Views have no change stream.
type changeStreamRequest struct{ tableName string }

func (r changeStreamRequest) GetTableName() string        { return r.tableName }
func (changeStreamRequest) GetAuthorizedViewName() string { return "" }

// openChangeStream returns the table with its last known definition.
func (s *Server) openChangeStream(ctx context.Context, resourceName string) (openedTable, client.TableInfo, error) {
	table, err := s.openTable(ctx, changeStreamRequest{resourceName})
	if err != nil {
		return table, client.TableInfo{}, err
	}
	info, err := authorizeTable(ctx, s.getOwnClient().Table(table.name).DescribeLastKnown, pb.Right_RIGHT_READ)
	if err == nil && info.ChangeRetention == 0 {
		info, err = table.Describe(ctx)
	}
	if err == nil && info.ChangeRetention == 0 {
		err = status.Errorf(codes.FailedPrecondition, "table %q has no change stream; set its change_stream_config", table.name)
	}
	return table, info, err
}

// GenerateInitialChangeStreamPartitions divides the keys at region boundaries.
func (s *dataService) GenerateInitialChangeStreamPartitions(request *bigtablepb.GenerateInitialChangeStreamPartitionsRequest,
	stream bigtablepb.Bigtable_GenerateInitialChangeStreamPartitionsServer,
) error {
	table, _, err := s.openChangeStream(stream.Context(), request.TableName)
	if err != nil {
		return err
	}
	endKeys, err := extension.FetchCurrentOrLastKnown(stream.Context(), table.listRegionEndKeys, table.listSampledEndKeys)
	if err != nil {
		return err
	}
	var keys client.Range
	for group := range slices.Chunk(endKeys, min(1+len(endKeys)/targetPartitionCount, maxPositionCount/2)) {
		keys = client.Range{Start: keys.End, End: group[len(group)-1]}
		partition := encodePartition(keys)
		if err := stream.Send(&bigtablepb.GenerateInitialChangeStreamPartitionsResponse{Partition: partition}); err != nil {
			return err
		}
	}
	return nil
}

func (t openedTable) listRegionEndKeys(ctx context.Context) (endKeys [][]byte, _ error) {
	regions, err := t.ListRegions(ctx)
	for _, region := range regions {
		endKeys = append(endKeys, region.EndKey)
	}
	return endKeys, err
}

// listSampledEndKeys needs no coordinator, and also divides the regions.
func (t openedTable) listSampledEndKeys(ctx context.Context) (endKeys [][]byte, _ error) {
	samples, err := t.SampleKeys(ctx, client.Range{})
	for _, sample := range samples {
		endKeys = append(endKeys, sample.EndKey)
	}
	return endKeys, err
}

// changeReader answers one ReadChangeStream call.
type changeReader struct {
	stream bigtablepb.Bigtable_ReadChangeStreamServer
	// queue has the changes that the caller has not taken yet.
	queue *sendQueue
	// cursor follows the last change that was sent.
	cursor client.ChangeCursor
	// ranges are those of the last batch, sent or not. The cursor joins the regions that have equal positions.
	ranges []client.ChangePosition
	// rewoundWatermark is that of cursor at the last rewindEachRegion, or zero.
	rewoundWatermark int64
	// resumedWatermark is that of the request's tokens, or zero. callTime is the value of callTimeKey.
	resumedWatermark int64
	callTime         time.Time
	// familyNames include every family in which a row can have cells: those at the start of
	// the call, and those of each later change of families.
	familyNames []string
	// completeFamilies precedes the first deletion of a row. It adds the current ones, and those that were dropped after cursor.
	completeFamilies func() error
	reservation      admission.Reservation
}

// callTimeKey is the context key of the time at which the connection's goroutine read the headers of a ReadChangeStream.
// That precedes the reply to each later call of the connection. The start of the handler does not, and can wait for memory.
type callTimeKey struct{}

// ReadChangeStream streams the changes of a partition, which may be any key range.
func (s *dataService) ReadChangeStream(request *bigtablepb.ReadChangeStreamRequest, stream bigtablepb.Bigtable_ReadChangeStreamServer) error {
	callTime := stream.Context().Value(callTimeKey{}).(time.Time)
	cursor, endTime, err := parseChangeBounds(request, callTime)
	if err != nil {
		return err
	}
	ctx, heartbeatInterval := stream.Context(), defaultHeartbeatInterval
	if request.HeartbeatDuration != nil {
		heartbeatInterval = request.HeartbeatDuration.AsDuration()
	}
	table, info, err := s.openChangeStream(ctx, request.TableName)
	if err != nil {
		return err
	}
	if request.StartFrom == nil {
		cursor, err = findCurrentCursor(ctx, table.Table, cursor.Positions[0].Keys, cursor.GetWatermark(), 0)
		if err == nil {
			cursor, err = rewindCursor(ctx, table.Table, cursor, callTime, info.ChangeRetention)
		}
		if err != nil {
			return err
		}
	}
	r := &changeReader{stream: stream, queue: newSendQueue(stream), cursor: cursor, ranges: cursor.Positions, reservation: s.budget.Work.NewReservation()}
	r.queue.callMemory, r.callTime = &r.reservation, callTime
	if request.GetContinuationTokens() != nil {
		r.resumedWatermark = cursor.GetWatermark()
	}
	defer r.reservation.Release()
	r.addFamilies(info.Families)
	// The families must be no older than the cursor, which may still be in the future.
	r.completeFamilies = sync.OnceValue(func() error {
		current, err := extension.DescribeForRange(ctx, table.Table, getCursorKeys(r.cursor))
		if err != nil {
			return err
		}
		r.addFamilies(current.Families)
		dropped, err := s.familyHistories.listDroppedFamilies(ctx, table.Table, info.ID, r.cursor.Positions[0])
		r.addFamilies(dropped)
		return err
	})
	options := client.ChangeOptions{Follow: true, Until: endTime, IgnoresFamilyOrder: true, BeforeRound: r.admitRound}
	for {
		start, err := r.selectFeedStart(ctx, table.Table)
		if err != nil {
			return err
		} else if len(r.ranges) > maxPositionCount {
			return r.splitPartition()
		}
		if err := r.followChanges(ctx, table.Table, start, options, heartbeatInterval); errors.Is(err, errStreamClosed) {
			return nil
		} else if !errors.Is(err, errPaused) && !errors.Is(err, errTooManyRanges) {
			return err
		}
		r.reservation.Resize(int(r.queue.queuedBytes.Load()))
		if err := r.queue.waitForQueuedBytes(ctx, 0); err != nil {
			return err
		}
		r.reservation.Release()
		options.IgnoresRetention = true // as for a feed that falls behind
	}
}

// selectFeedStart returns r.cursor, or if that has too many positions, the earliest one of each region. It sets
// r.ranges, unless they have outgrown maxPositionCount again without any progress of the watermark.
func (r *changeReader) selectFeedStart(ctx context.Context, table *client.Table) (start client.ChangeCursor, err error) {
	start = r.cursor
	switch count := len(start.Positions); {
	case len(r.ranges) > maxPositionCount && start.GetWatermark() <= r.rewoundWatermark:
		return start, nil // The feed needs these ranges, as for a change of families before merges.
	case count <= maxTokenPositionCount && max(count, len(r.ranges)) > maxPositionCount:
		r.rewoundWatermark = start.GetWatermark()
		start, err = rewindEachRegion(ctx, table, r.cursor)
	}
	r.ranges = start.Positions
	return start, err
}

// followChanges reads from start, and sends the changes after r.cursor. With errPaused, it has dropped those that the caller was too slow to read.
func (r *changeReader) followChanges(ctx context.Context, table *client.Table, start client.ChangeCursor, options client.ChangeOptions, heartbeatInterval time.Duration) error {
	var heartbeatTime time.Time
	endTime := options.Until
	for batch, err := range table.ReadChanges(ctx, start, options) {
		if err == nil {
			r.ranges = batch.Cursor.Positions
			isRewound := !start.HasReached(r.cursor)
			if start = batch.Cursor; isRewound {
				batch = skipSentChanges(r.cursor, batch)
			}
			err = r.sendBatch(ctx, batch)
		}
		if err == nil && (time.Since(heartbeatTime) >= heartbeatInterval && !r.awaitsProgress() || endTime != 0 && r.cursor.GetWatermark() >= endTime) {
			heartbeatTime, err = time.Now(), r.sendHeartbeat()
		}
		if err != nil {
			return err
		}
		if len(r.ranges) > maxPositionCount || len(r.cursor.Positions) > maxTokenPositionCount {
			return errTooManyRanges
		}
	}
	return r.closeStream(&bigtablepb.ReadChangeStreamResponse_CloseStream{Status: status.New(codes.OK, "").Proto()})
}

// awaitsProgress reports whether a heartbeat must wait for the watermark to advance. A caller may resume at each first
// heartbeat, and a new feed needs several rounds to pass a change of families.
func (r *changeReader) awaitsProgress() bool {
	return r.cursor.GetWatermark() <= r.resumedWatermark && time.Since(r.callTime) < defaultHeartbeatInterval
}

// parseChangeBounds returns an endTime of zero if the request has none.
func parseChangeBounds(request *bigtablepb.ReadChangeStreamRequest, callTime time.Time) (cursor client.ChangeCursor, endTime int64, _ error) {
	for name, bound := range map[string]*timestamppb.Timestamp{"start_time": request.GetStartTime(), "end_time": request.EndTime} {
		if bound != nil && (!bound.IsValid() || bound.Seconds <= 0) {
			return cursor, 0, newInvalidError("%s has seconds=%d and nanos=%d, expected a time after 1970", name, bound.Seconds, bound.Nanos)
		}
	}
	startTime, endTime := callTime.UnixMicro(), request.EndTime.AsTime().UnixMicro()
	if request.GetStartTime() != nil {
		startTime = request.GetStartTime().AsTime().UnixMicro()
	}
	keys, err := decodePartition(request.Partition)
	switch {
	case err != nil:
	case request.GetContinuationTokens() != nil:
		cursor, err = joinTokens(request.GetContinuationTokens().Tokens, keys)
	case endTime != 0 && endTime < startTime:
		err = newInvalidError("end_time %s precedes the start time %s", formatMicroseconds(endTime), formatMicroseconds(startTime))
	default:
		cursor = client.NewChangeCursor(keys, startTime-1)
	}
	return cursor, endTime, err
}

// admitRound reserves a page for each position, so an idle stream holds no memory between rounds.
// The servers check the caller's right with each request, but do not see a revocation.
func (r *changeReader) admitRound(ctx context.Context) error {
	if err := authorizeCluster(ctx, pb.Right_RIGHT_NONE); err != nil {
		return err
	}
	return r.reservation.Acquire(ctx, r.getRoundBytes(), admissionTimeout)
}

func (r *changeReader) getRoundBytes() int {
	return min(len(r.cursor.Positions), maxPositionCount) * positionBytes
}

func (r *changeReader) sendBatch(ctx context.Context, batch *client.ChangeBatch) error {
	sizeBytes := 0
	for index := range batch.Changes {
		sizeBytes += changeOverheadBytes + estimateRowBytes(client.Row{Key: batch.Changes[index].Key, Cells: batch.Changes[index].Cells})/copyCount
	}
	// A smaller size could move the reservation to a class that has not admitted it.
	if sizeBytes > r.getRoundBytes() {
		r.reservation.Resize(sizeBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	defer r.reservation.Release()
	slices.SortFunc(batch.Changes, func(left, right client.Change) int { return compareChanges(&left, &right) })
	r.cursor = findCursorBefore(r.cursor, batch)
	for index := range batch.Changes {
		if r.queue.waitForQueuedBytes(ctx, sendQuotaBytes) != nil {
			return errPaused
		}
		cursorAfter := findCursorAfter(r.cursor, batch, index)
		if err := r.sendChange(&batch.Changes[index], cursorAfter); err != nil {
			return err
		}
		r.cursor = cursorAfter
	}
	r.cursor = batch.Cursor
	return nil
}

// sendChange fails for a change that deletes cells without naming their rows.
func (r *changeReader) sendChange(source *client.Change, cursorAfter client.ChangeCursor) error {
	description := string(source.Kind)
	switch source.Kind {
	case client.ChangePut, client.ChangeDelete:
		if source.DeletesRow {
			if err := r.completeFamilies(); err != nil {
				return err
			}
		}
		return sendRowChange(r.queue, source, r.familyNames, cursorAfter)
	case client.ChangeFamilies:
		if r.addFamilies(source.Families); len(source.DeletedFamilies) == 0 {
			return nil
		}
		description = fmt.Sprintf("drop of the families %q from the rows", source.DeletedFamilies)
	case client.ChangeDeleteRange:
		description = "deletion of the rows"
	}
	// Unlike the tokens of a CloseStream, which callers follow by themselves, this one needs a decision.
	message := fmt.Sprintf("a change stream cannot express the %s in [%q, %q) at %s; apply it to your copy, and continue with the token %s",
		description, source.Keys.Start, source.Keys.End, formatMicroseconds(source.Time), encodeToken(cursorAfter))
	if len(url.QueryEscape(message)) > maxStatusBytes {
		if count := len(cursorAfter.Positions); count > 1 {
			middleKey := cursorAfter.Positions[count/2].Keys.Start
			left, right := intersectCursor(r.cursor, client.Range{End: middleKey}), intersectCursor(r.cursor, client.Range{Start: middleKey})
			return cmp.Or(r.closeWithPartitions(left, right), errStreamClosed)
		}
		message = fmt.Sprintf("a change stream cannot express the %.1000s between keys that begin with %.100q and %.100q at %s; copy those rows again, and continue with the token %s",
			description, source.Keys.Start, source.Keys.End, formatMicroseconds(source.Time), encodeShortToken(cursorAfter))
	}
	return status.Error(codes.FailedPrecondition, message)
}

func (r *changeReader) addFamilies(families []client.Family) {
	for _, family := range families {
		if !slices.Contains(r.familyNames, family.Name) {
			r.familyNames = append(r.familyNames, family.Name)
		}
	}
}

func (r *changeReader) sendHeartbeat() error {
	heartbeat := &bigtablepb.ReadChangeStreamResponse_Heartbeat{ContinuationToken: encodeContinuation(r.cursor), EstimatedLowWatermark: encodeTimestamp(r.cursor.GetWatermark())}
	return r.stream.Send(&bigtablepb.ReadChangeStreamResponse{StreamRecord: &bigtablepb.ReadChangeStreamResponse_Heartbeat_{Heartbeat: heartbeat}})
}

func (r *changeReader) splitPartition() error {
	var parts []client.ChangeCursor
	for group := range slices.Chunk(r.ranges, maxPositionCount/2) {
		parts = append(parts, r.cursor.Clip(client.Range{Start: group[0].Keys.Start, End: group[len(group)-1].Keys.End}))
	}
	return r.closeWithPartitions(parts...)
}

func (r *changeReader) closeWithPartitions(parts ...client.ChangeCursor) error {
	closing := &bigtablepb.ReadChangeStreamResponse_CloseStream{Status: status.New(codes.OutOfRange, "the partition has split").Proto()}
	for _, part := range parts {
		token := encodeContinuation(part)
		closing.ContinuationTokens, closing.NewPartitions = append(closing.ContinuationTokens, token), append(closing.NewPartitions, token.Partition)
	}
	return r.closeStream(closing)
}

func (r *changeReader) closeStream(closing *bigtablepb.ReadChangeStreamResponse_CloseStream) error {
	return r.stream.Send(&bigtablepb.ReadChangeStreamResponse{StreamRecord: &bigtablepb.ReadChangeStreamResponse_CloseStream_{CloseStream: closing}})
}

func formatMicroseconds(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano)
}
