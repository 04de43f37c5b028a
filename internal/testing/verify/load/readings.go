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
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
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
	// Expiring cells are dated so that they reach tableTTL within maxLifetime. docs/data-model.md allows them maxExpiryDelay more.
	maxLifetime, maxExpiryDelay = 4 * time.Second, time.Second
	// schemaChangePeriod is the mean pause before the TTL is raised and lowered again, in think times.
	schemaChangePeriod = 150
	// notAcknowledged is the return time of a write that may still apply.
	notAcknowledged = time.Duration(math.MaxInt64)
)

var readingSchema = client.TableSchema{
	Key: "{meter_id:4}#{time:unix}", Family: readingFamily,
	Columns: "meter_id bigint, time timestamptz, kwh numeric, wh bigint, volts bigint",
}

// meterSchema is that of the table which queries join. Its rows never change, and number equals id.
var meterSchema = client.TableSchema{Key: "{id:4}", Family: readingFamily, Columns: "id bigint, number bigint"}

// A readingWrite sets a row's value in Wh. The value 0 deletes the row.
type readingWrite struct {
	value                int64
	callTime, returnTime time.Duration
	// isExpiry marks the expiry of the previous write, as a deletion between its earliest and latest time under tableTTL.
	isExpiry bool
}

// A runKind says what writeRun does to its rows.
type runKind int

const (
	runCorrection runKind = iota
	runDeletion
	runExpiring
)

// readings is a second table, which has a schema, and the writes that each of its rows may show.
//
// Invariants:
//   - A row has one writer, which sends nothing after an unknown outcome. So only its last write, with its expiry, can be unacknowledged.
//   - A write that is known not to have applied is removed.
type readings struct {
	load                      *Load
	tableName, meterTableName string
	hasSchema                 atomic.Bool
	mutex                     sync.Mutex
	writes                    [meterCount * timeCount][]readingWrite
	// raisedPeriods has the start and end of each period in which the TTL may be above tableTTL, in order.
	raisedPeriods [][2]time.Duration
}

func getReadingSeconds(timeIndex int) int64 {
	return firstReadingSeconds + int64(timeIndex)*intervalSeconds
}

func formatReadingKey(index int) []byte {
	return fmt.Appendf(nil, "%04d#%d", index/timeCount, getReadingSeconds(index%timeCount))
}

// startReadings fills the table, and starts two clients that each write half of its meters and query all.
func (l *Load) startReadings(ctx context.Context, forkRandom func() *rand.Rand) error {
	r := &readings{load: l, tableName: l.options.Table + "-readings", meterTableName: l.options.Table + "-meters"}
	family := client.Family{Name: readingFamily, MaxVersions: int(1 + l.options.Seed%2), TTL: tableTTL}
	var keys []string
	for index := range r.writes {
		keys, r.writes[index] = append(keys, string(formatReadingKey(index))), []readingWrite{{}}
	}
	for _, name := range []string{r.tableName, r.meterTableName} {
		if err := l.administrator.CreateTable(ctx, client.TableSpec{Name: name, Families: []client.Family{family}}); err != nil {
			return err
		}
	}
	table, meterTable := l.administrator.Table(r.tableName), l.administrator.Table(r.meterTableName)
	var meterKeys []string
	for meter := range meterCount {
		meterKeys = append(meterKeys, fmt.Sprintf("%04d", meter))
		_, err := meterTable.Mutate(ctx, client.NewMutation([]byte(meterKeys[meter])).Set(readingFamily, "number", fmt.Append(nil, meter)))
		if err := errors.Join(err, r.writeRun(ctx, table, meter*timeCount, timeCount, runCorrection, 0)); err != nil {
			return fmt.Errorf("preload table %s: %w", r.tableName, err)
		}
	}
	l.readings = r
	schemaRandom, actionRandom, meterRandom := forkRandom(), forkRandom(), forkRandom()
	l.regionActions.Go(func() {
		// A schema is refused until an upgrade is finalized.
		r.hasSchema.Store(l.retryTableOperation(ctx, func(ctx context.Context) error {
			return errors.Join(table.SetSchema(ctx, readingSchema), meterTable.SetSchema(ctx, meterSchema))
		}) == nil)
		r.runSchemaChanges(ctx, table, family, schemaRandom)
	})
	l.regionActions.Go(func() { l.runRegionActions(ctx, actionRandom, table, keys, new(atomic.Int32)) })
	l.regionActions.Go(func() { l.runRegionActions(ctx, meterRandom, meterTable, meterKeys, new(atomic.Int32)) })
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

// runSchemaChanges raises the TTL of family, which must restore no expired cell, and lowers it again. It sends queries without a
// pause meanwhile, because only until the compaction that follows does a read merge the earlier files under the earlier limits.
func (r *readings) runSchemaChanges(ctx context.Context, table *client.Table, family client.Family, random *rand.Rand) {
	database, hasFailedChange := sql.NewDatabase(r.load.administrator), false
	for clock.Sleep(ctx, drawPause(random, schemaChangePeriod*r.load.options.ThinkTime)) {
		r.mutex.Lock()
		r.raisedPeriods = append(r.raisedPeriods, [2]time.Duration{r.load.recorder.getTime(), notAcknowledged})
		r.mutex.Unlock()
		queryCtx, endQueries := context.WithCancel(ctx)
		var changes sync.WaitGroup
		changes.Go(func() {
			defer endQueries()
			for _, family.TTL = range []time.Duration{2 * tableTTL, tableTTL} {
				hasFailedChange = !r.load.runRegionAction("alter", r.tableName, func(ctx context.Context) error {
					return table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{family}})
				}) || hasFailedChange
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if !hasFailedChange { // A failed one may still apply.
				r.raisedPeriods[len(r.raisedPeriods)-1][1] = r.load.recorder.getTime()
			}
		})
		for clock.Sleep(queryCtx, time.Millisecond) {
			r.sendQuery(ctx, r.load.administrator, database, random, 0)
		}
		changes.Wait()
	}
}

func (r *readings) runWrites(ctx context.Context, table *client.Table, meterParity int, random *rand.Rand) {
	for clock.Sleep(ctx, drawPause(random, readingPeriod*r.load.options.ThinkTime)) {
		meter, rowCount := 2*random.IntN(meterCount/2)+meterParity, 1+random.IntN(1+random.IntN(maxRunLength))
		if random.IntN(2) == 0 {
			rowCount = 1
		}
		operationCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		kind := runKind(max(0, random.IntN(8)-5))
		if kind == runExpiring && r.load.options.HasClockSkew {
			kind = runCorrection
		}
		err := r.writeRun(operationCtx, table, meter*timeCount+random.IntN(timeCount-rowCount+1), rowCount, kind, drawPause(random, maxLifetime/2))
		if classifyError(err) == history.OutcomeError {
			r.load.RecordFailure("readings", err)
		}
		cancel()
	}
}

// writeRun deletes or sets rowCount adjacent rows, unless one has an unknown outcome. Every second correction omits the cell volts.
// Only runExpiring uses lifetime.
func (r *readings) writeRun(ctx context.Context, table *client.Table, firstIndex, rowCount int, kind runKind, lifetime time.Duration) (err error) {
	rows := r.writes[firstIndex : firstIndex+rowCount]
	r.mutex.Lock()
	if slices.ContainsFunc(rows, func(writes []readingWrite) bool { return writes[len(writes)-1].returnTime == notAcknowledged }) {
		r.mutex.Unlock()
		return nil
	}
	mutations, previousLengths := make([]*client.Mutation, rowCount), make([]int, rowCount)
	callTime, timestamp := r.load.recorder.getTime(), r.load.getTimestamp(tableTTL-lifetime)
	clockError := r.load.options.ClockError + r.load.clusterClock.uncertainty
	for offset, writes := range rows {
		mutation, value := client.NewMutation(formatReadingKey(firstIndex+offset)), int64(0)
		setCell := func(qualifier string, value []byte) { mutation.Set(readingFamily, qualifier, value) }
		if kind != runCorrection {
			mutation.DeleteRow().AllowExpiredCells()
			setCell = func(qualifier string, value []byte) { mutation.SetAt(readingFamily, qualifier, timestamp, value) }
		}
		if kind != runDeletion {
			value = int64(1+(firstIndex+offset)%97)*valueStep + int64(len(writes))
			setCell("kwh", fmt.Appendf(nil, "%d.%03d", value/1000, value%1000))
			setCell("wh", strconv.AppendInt(nil, value, 10))
			if writes[len(writes)-1].value == 0 || value%2 == 0 || kind == runExpiring {
				setCell("volts", []byte("230"))
			}
		}
		mutations[offset], previousLengths[offset] = mutation, len(writes)
		rows[offset] = append(writes, readingWrite{value: value, callTime: callTime, returnTime: notAcknowledged})
		if kind == runExpiring {
			rows[offset] = append(rows[offset], readingWrite{callTime: callTime + max(0, lifetime-clockError), returnTime: notAcknowledged, isExpiry: true})
		}
	}
	r.mutex.Unlock()
	var results []client.BatchResult
	if kind == runDeletion && rowCount%2 == 0 {
		err = table.DeleteRange(ctx, client.Range{Start: formatReadingKey(firstIndex), End: formatReadingKey(firstIndex + rowCount)})
		results = slices.Repeat([]client.BatchResult{{Err: err}}, rowCount)
	} else {
		results, err = table.MutateBatch(ctx, mutations)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, result := range results {
		if added := rows[offset][previousLengths[offset]:]; result.Err == nil {
			added[0].returnTime = r.load.recorder.getTime()
			if kind == runExpiring {
				added[1].returnTime = max(added[0].returnTime, callTime+lifetime+maxExpiryDelay+clockError)
			}
		} else if !errors.Is(result.Err, client.ErrOutcomeUnknown) {
			rows[offset] = rows[offset][:previousLengths[offset]]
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
		if r.getLatestTime(write) < callTime {
			break
		}
	}
	return values
}

// getLatestTime returns the time by which write has applied. A raised TTL postpones an expiry. The caller holds mutex.
func (r *readings) getLatestTime(write readingWrite) time.Duration {
	latest := write.returnTime
	if write.isExpiry {
		for _, period := range r.raisedPeriods {
			if period[0] <= latest {
				latest = max(latest, period[1])
			}
		}
	}
	return latest
}

// recordExpiry follows a query that omitted row index, and whose possible values had one deletion. If that
// is the expiry of the row's last write, then no query after returnTime may return that write. The caller holds mutex.
func (r *readings) recordExpiry(index int, returnTime time.Duration) {
	if last := &r.writes[index][len(r.writes[index])-1]; last.isExpiry && last.callTime <= returnTime && last.returnTime != notAcknowledged {
		last.returnTime, last.isExpiry = min(r.getLatestTime(*last), returnTime), false
	}
}
