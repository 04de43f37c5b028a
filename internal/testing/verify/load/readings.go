package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// Row index i is meter i/timeCount at time index i%timeCount.
	meterCount, timeCount = 40, 500
	// The first reading is at a UTC midnight.
	firstReadingSeconds, intervalSeconds = 1799107200, 900
	readingFamily                        = "m"
	// Each write adds 1 to a multiple of valueStep, so a row in a sum outweighs the concurrent corrections.
	valueStep = 1_000_000
	// maxRunLength bounds the adjacent rows of one batch or range delete.
	maxRunLength = 150
	// readingPeriod is the mean pause of a writer or reader of readings, in think times.
	readingPeriod = 4
	// notAcknowledged is the return time of a write that may still apply.
	notAcknowledged = time.Duration(math.MaxInt64)
)

var readingSchema = client.TableSchema{
	Key: "{meter_id:4}#{time:unix}", Family: readingFamily,
	Columns: "meter_id bigint, time timestamptz, kwh numeric, wh bigint, volts bigint",
}

// A readingWrite sets a row's value in Wh. The value 0 deletes the row.
type readingWrite struct {
	value                int64
	callTime, returnTime time.Duration
}

// readings is a second table, which has a schema, and the writes that each of its rows may show.
//
// Invariants:
//   - A row has one writer, which sends nothing after an unknown outcome. So only its last write can be unacknowledged.
//   - A write that is known not to have applied is removed.
type readings struct {
	load        *Load
	tableName   string
	regionCount atomic.Int32
	hasSchema   atomic.Bool
	mutex       sync.Mutex
	writes      [meterCount * timeCount][]readingWrite
}

func getReadingSeconds(timeIndex int) int64 {
	return firstReadingSeconds + int64(timeIndex)*intervalSeconds
}

func formatReadingKey(index int) []byte {
	return fmt.Appendf(nil, "%04d#%d", index/timeCount, getReadingSeconds(index%timeCount))
}

// startReadings fills the table, and starts two clients that each write half of its meters and query all.
func (l *Load) startReadings(ctx context.Context, forkRandom func() *rand.Rand) error {
	r := &readings{load: l, tableName: l.options.Table + "-readings"}
	spec := client.TableSpec{Name: r.tableName, Families: []client.Family{{Name: readingFamily, MaxVersions: int(1 + l.options.Seed%2)}}}
	var keys []string
	for index := range r.writes {
		keys, r.writes[index] = append(keys, string(formatReadingKey(index))), []readingWrite{{}}
	}
	if err := l.administrator.CreateTable(ctx, spec); err != nil {
		return err
	}
	table := l.administrator.Table(r.tableName)
	for meter := range meterCount {
		if err := r.writeRun(ctx, table, meter*timeCount, timeCount, false); err != nil {
			return fmt.Errorf("preload table %s: %w", r.tableName, err)
		}
	}
	l.readings = r
	l.tasks.Go(func() {
		// It is refused until an upgrade is finalized.
		r.hasSchema.Store(l.retryTableOperation(ctx, func(ctx context.Context) error { return table.SetSchema(ctx, readingSchema) }) == nil)
	})
	actionRandom := forkRandom()
	l.regionActions.Go(func() { l.runRegionActions(ctx, actionRandom, table, keys, &r.regionCount) })
	for clientIndex := range 2 {
		config, writerRandom, readerRandom := l.options.Client, forkRandom(), forkRandom()
		if hasLossyNetwork(clientIndex) {
			config.Network = &lossyNetwork{Network: config.Network, random: forkRandom()}
		}
		cluster, err := client.Open(config)
		if err != nil {
			return err
		}
		l.tasks.Go(func() {
			defer cluster.Close()
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() { r.runWrites(ctx, cluster.Table(r.tableName), clientIndex, writerRandom) })
			r.runQueries(ctx, cluster, readerRandom)
		})
	}
	return nil
}

func (r *readings) runWrites(ctx context.Context, table *client.Table, meterParity int, random *rand.Rand) {
	for clock.Sleep(ctx, drawPause(random, readingPeriod*r.load.options.ThinkTime)) {
		meter, rowCount := 2*random.IntN(meterCount/2)+meterParity, 1+random.IntN(1+random.IntN(maxRunLength))
		if random.IntN(2) == 0 {
			rowCount = 1
		}
		operationCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		err := r.writeRun(operationCtx, table, meter*timeCount+random.IntN(timeCount-rowCount+1), rowCount, random.IntN(8) == 0)
		if classifyError(err) == history.OutcomeError {
			r.load.RecordFailure("readings", err)
		}
		cancel()
	}
}

// writeRun deletes or sets rowCount adjacent rows, unless one has an unknown outcome. Every second correction omits the cell volts.
func (r *readings) writeRun(ctx context.Context, table *client.Table, firstIndex, rowCount int, isDeletion bool) (err error) {
	rows := r.writes[firstIndex : firstIndex+rowCount]
	if slices.ContainsFunc(rows, func(writes []readingWrite) bool { return writes[len(writes)-1].returnTime == notAcknowledged }) {
		return nil
	}
	mutations := make([]*client.Mutation, rowCount)
	r.mutex.Lock()
	for offset, writes := range rows {
		mutation, value := client.NewMutation(formatReadingKey(firstIndex+offset)), int64(0)
		if isDeletion {
			mutation.DeleteRow()
		} else {
			value = int64(1+(firstIndex+offset)%97)*valueStep + int64(len(writes))
			mutation.Set(readingFamily, "kwh", fmt.Appendf(nil, "%d.%03d", value/1000, value%1000)).Set(readingFamily, "wh", strconv.AppendInt(nil, value, 10))
			if writes[len(writes)-1].value == 0 || value%2 == 0 {
				mutation.Set(readingFamily, "volts", []byte("230"))
			}
		}
		mutations[offset], rows[offset] = mutation, append(writes, readingWrite{value, r.load.recorder.getTime(), notAcknowledged})
	}
	r.mutex.Unlock()
	var results []client.BatchResult
	if isDeletion && rowCount%2 == 0 {
		err = table.DeleteRange(ctx, client.Range{Start: formatReadingKey(firstIndex), End: formatReadingKey(firstIndex + rowCount)})
		results = slices.Repeat([]client.BatchResult{{Err: err}}, rowCount)
	} else {
		results, err = table.MutateBatch(ctx, mutations)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, result := range results {
		if last := len(rows[offset]) - 1; result.Err == nil {
			rows[offset][last].returnTime = r.load.recorder.getTime()
		} else if !errors.Is(result.Err, client.ErrOutcomeUnknown) {
			rows[offset] = rows[offset][:last]
		}
	}
	return err
}

// appendPossibleValues appends what a get of row index could have returned between callTime and returnTime. The caller holds mutex.
func (r *readings) appendPossibleValues(values []int64, index int, callTime, returnTime time.Duration) []int64 {
	for _, write := range slices.Backward(r.writes[index]) {
		if write.callTime <= returnTime {
			values = append(values, write.value)
		}
		if write.returnTime < callTime {
			break
		}
	}
	return values
}
