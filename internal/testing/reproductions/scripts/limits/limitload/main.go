// Command limitload sends one of several write loads for a bounded time, and checks every reply.
// Beside it, a probe writes and reads one row in each region of the table "probe".
// The last line of the output has the totals as NAME=VALUE fields.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
)

var (
	mode             = flag.String("mode", "rows", "rows, increment, versions, columns, column-queue, ranges, queue or none")
	tableName        = flag.String("table", "t", "table of the load")
	regionCount      = flag.Int("regions", 1, "number of key prefixes 000000, 000001 and so on")
	probeRegionCount = flag.Int("probe-regions", 0, "number of probed regions of the table probe")
	clientCount      = flag.Int("clients", 1, "number of clients")
	workerCount      = flag.Int("workers", 16, "number of concurrent writers")
	readerCount      = flag.Int("readers", 1, "number of concurrent readers")
	readInterval     = flag.Duration("read-interval", 5*time.Millisecond, "pause of a reader between reads")
	batchSize        = flag.Int("batch", 100, "rows of one write in the mode rows")
	valueBytes       = flag.Int("value-bytes", 16, "size of a value, or of a qualifier in the mode column-queue")
	duration         = flag.Duration("duration", 20*time.Second, "duration of the load")
	writeDuration    = flag.Duration("write-duration", time.Hour, "time after which only the readers and probes go on")
	maxWriteCount    = flag.Int64("max-writes", 1<<40, "number of writes that ends the load")
	writeRate        = flag.Float64("rate", 0, "writes a second, or 0 for a closed loop")
	timeout          = flag.Duration("timeout", 35*time.Second, "timeout of one call")
	timestampSpread  = flag.Duration("timestamp-spread", 0, "in the mode rows, timestamps are random within this age")
	reportInterval   = flag.Duration("report-interval", 5*time.Second, "interval of progress lines")
	skipsFinalCheck  = flag.Bool("skip-final-check", false, "omit the final scan")
	keyTag           = flag.String("tag", "a", "distinguishes the keys of several runs on one table")
)

// statistics counts one kind of call.
type statistics struct {
	count, failureCount, maxNanoseconds, totalMaxNanoseconds atomic.Int64
	reportedCount                                            int64
}

var (
	writes, reads, probes statistics
	wrongCount            atomic.Int64
	errorCounts           sync.Map
	digits                = regexp.MustCompile(`[0-9]+`)
	startTime, endTime    time.Time
	tables                []*client.Table
)

func raiseTo(value *atomic.Int64, candidate int64) {
	for old := value.Load(); candidate > old && !value.CompareAndSwap(old, candidate); {
		old = value.Load()
	}
}

func (s *statistics) recordCall(callTime time.Time, successCount int, err error) {
	raiseTo(&s.maxNanoseconds, int64(time.Since(callTime)))
	raiseTo(&s.totalMaxNanoseconds, int64(time.Since(callTime)))
	s.count.Add(int64(successCount))
	if err != nil {
		s.failureCount.Add(1)
		counter, isKnown := errorCounts.LoadOrStore(digits.ReplaceAllString(fmt.Sprintf("%.110s", err), "N"), new(atomic.Int64))
		if counter.(*atomic.Int64).Add(1); !isKnown {
			fmt.Printf("  new error at %.0fs: %.400s\n", time.Since(startTime).Seconds(), err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *statistics) formatInterval() string {
	count := s.count.Load()
	rate := float64(count-s.reportedCount) / reportInterval.Seconds()
	s.reportedCount = count
	return fmt.Sprintf("%7.0f/s max %6dms failed %d", rate, s.maxNanoseconds.Swap(0)/1e6, s.failureCount.Load())
}

func reportWrong(format string, arguments ...any) {
	if wrongCount.Add(1) <= 10 {
		fmt.Printf("WRONG: "+format+"\n", arguments...)
	}
}

func isRunning() bool { return time.Now().Before(endTime) && writes.count.Load() < *maxWriteCount }

func waitForRate() {
	for *writeRate > 0 && isRunning() && float64(writes.count.Load()) > *writeRate*time.Since(startTime).Seconds() {
		time.Sleep(2 * time.Millisecond)
	}
}

func newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), *timeout)
}

func buildValue(worker, sequence int) []byte {
	value, source := make([]byte, *valueBytes+8), rand.NewPCG(uint64(worker), uint64(sequence))
	for offset := 0; offset < *valueBytes; offset += 8 {
		binary.BigEndian.PutUint64(value[offset:], source.Uint64())
	}
	return value[:*valueBytes]
}

// The states of a row or column.
const (
	stateAbsent byte = iota
	statePresent
	stateUnknown
)

// ledger holds the expected state of each write of one worker.
type ledger struct {
	mutex  sync.Mutex
	states []byte
}

func (l *ledger) addState(err error) {
	state := stateAbsent
	if err == nil {
		state = statePresent
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		state = stateUnknown
	}
	l.mutex.Lock()
	l.states = append(l.states, state)
	l.mutex.Unlock()
}

func (l *ledger) setState(sequence int, state byte) {
	l.mutex.Lock()
	l.states[sequence] = state
	l.mutex.Unlock()
}

func (l *ledger) getState(sequence int) byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.states[sequence]
}

func (l *ledger) getLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.states)
}

var ledgers []ledger

func buildKey(worker, sequence int) []byte {
	region := int((uint64(sequence)*2654435761 + uint64(worker)*40503) % uint64(*regionCount))
	return fmt.Appendf(nil, "%06d#%s%010d#%05d", region, *keyTag, sequence, worker)
}

func parseName(name []byte) (worker, sequence int) {
	sequence, _ = strconv.Atoi(string(name[len(name)-16 : len(name)-6]))
	worker, _ = strconv.Atoi(string(name[len(name)-5:]))
	return worker, sequence
}

var hotKey = []byte("000000#hot")

func writeRows(table *client.Table, worker int) {
	first := ledgers[worker].getLength()
	mutations := make([]*client.Mutation, *batchSize)
	for index := range mutations {
		mutations[index] = client.NewMutation(buildKey(worker, first+index))
		if value := buildValue(worker, first+index); *timestampSpread > 0 {
			mutations[index].SetAt("m", "v", time.Now().Add(-rand.N(*timestampSpread)).UnixMicro(), value)
		} else {
			mutations[index].Set("m", "v", value)
		}
	}
	ctx, cancel := newContext()
	defer cancel()
	callTime, successCount := time.Now(), 0
	results, err := table.MutateBatch(ctx, mutations)
	for index := range mutations {
		rowErr := err
		if len(results) > 0 {
			rowErr = results[index].Err
		}
		if ledgers[worker].addState(rowErr); rowErr == nil {
			successCount++
		}
	}
	writes.recordCall(callTime, successCount, err)
}

func sendMutation(table *client.Table, worker int, mutation *client.Mutation) (client.Result, error) {
	ctx, cancel := newContext()
	defer cancel()
	callTime := time.Now()
	result, err := table.Mutate(ctx, mutation)
	ledgers[worker].addState(err)
	if err == nil {
		writes.recordCall(callTime, 1, nil)
	} else {
		writes.recordCall(callTime, 0, err)
	}
	return result, err
}

// deletePreviousRow removes the worker's row before the last, by a range deletion in the mode ranges.
func deletePreviousRow(table *client.Table, worker int) {
	sequence := ledgers[worker].getLength() - 2
	if sequence < 0 {
		return
	}
	ctx, cancel := newContext()
	defer cancel()
	ledgers[worker].setState(sequence, stateUnknown)
	key, callTime := buildKey(worker, sequence), time.Now()
	var err error
	if *mode == "ranges" {
		err = table.DeleteRange(ctx, client.NewPrefixRange(key))
	} else {
		_, err = table.Mutate(ctx, client.NewMutation(key).DeleteRow())
	}
	if writes.recordCall(callTime, 0, err); err == nil {
		ledgers[worker].setState(sequence, stateAbsent)
	}
}

var highestCounter atomic.Int64

func writeOnce(table *client.Table, worker int) {
	sequence := ledgers[worker].getLength()
	switch *mode {
	case "rows":
		writeRows(table, worker)
	case "increment":
		floor := highestCounter.Load()
		if result, err := sendMutation(table, worker, client.NewMutation(hotKey).Increment("m", "v", 1)); err == nil {
			counter := int64(binary.BigEndian.Uint64(result.Cells[0].Value))
			if raiseTo(&highestCounter, counter); counter <= floor {
				reportWrong("an increment returned %d after %d", counter, floor)
			}
		}
	case "versions":
		_, _ = sendMutation(table, worker, client.NewMutation(hotKey).Set("m", "v", buildValue(worker, sequence)))
	case "columns":
		_, _ = sendMutation(table, worker, client.NewMutation(hotKey).Set("m", string(buildKey(worker, sequence)), buildValue(worker, sequence)))
	case "column-queue": // The row never has more than batchSize columns for each worker.
		mutation := client.NewMutation(hotKey)
		for index := sequence * *batchSize; index < (sequence+1)**batchSize; index++ {
			if mutation.Set("m", fmt.Sprintf("%05d%0*d", worker, *valueBytes, index), []byte("1")); sequence > 0 {
				mutation.DeleteColumn("m", fmt.Sprintf("%05d%0*d", worker, *valueBytes, index-*batchSize))
			}
		}
		_, _ = sendMutation(table, worker, mutation)
	case "ranges", "queue":
		_, _ = sendMutation(table, worker, client.NewMutation(buildKey(worker, sequence)).Set("m", "v", buildValue(worker, sequence)))
		deletePreviousRow(table, worker)
	default:
		time.Sleep(100 * time.Millisecond)
	}
}

func readOnce(table *client.Table) {
	worker := rand.IntN(*workerCount)
	length := ledgers[worker].getLength()
	if length == 0 {
		return
	}
	sequence := rand.IntN(length)
	key, qualifier, before, floor := buildKey(worker, sequence), "v", ledgers[worker].getState(sequence), highestCounter.Load()
	switch *mode {
	case "columns":
		key, qualifier = hotKey, string(key)
	case "increment", "versions":
		key = hotKey
	}
	ctx, cancel := newContext()
	defer cancel()
	callTime := time.Now()
	row, err := table.Get(ctx, key, &client.Selection{Columns: []client.Column{{Family: []byte("m"), Qualifier: []byte(qualifier)}}, MaxVersions: 1})
	if err != nil {
		reads.recordCall(callTime, 0, err)
		return
	}
	reads.recordCall(callTime, 1, nil)
	value := row.GetValue("m", qualifier)
	switch {
	case *mode == "versions":
		if before == statePresent && len(value) == 0 {
			reportWrong("the hot row is absent")
		}
	case *mode == "increment":
		if floor > 0 && (len(value) != 8 || int64(binary.BigEndian.Uint64(value)) < floor) {
			reportWrong("read counter %x after %d", value, floor)
		}
	case before != ledgers[worker].getState(sequence) || before == stateUnknown:
	case before == statePresent && !bytes.Equal(value, buildValue(worker, sequence)) || before == stateAbsent && len(value) > 0:
		reportWrong("row %s column %s in state %d has %d bytes", key, qualifier, before, len(value))
	}
}

// probeRegion overwrites one row and reads it, ten times a second.
func probeRegion(table *client.Table, region int) {
	key := fmt.Appendf(nil, "%06d#probe", region)
	for sequence := 0; isRunning(); sequence++ {
		time.Sleep(100 * time.Millisecond)
		value, callTime := fmt.Appendf(nil, "%010d", sequence), time.Now()
		for {
			ctx, cancel := newContext()
			_, err := table.Mutate(ctx, client.NewMutation(key).Set("m", "v", value))
			if err == nil {
				var row client.Row
				if row, err = table.Get(ctx, key, nil); err == nil && probes.failureCount.Load() == 0 && !bytes.Equal(row.GetValue("m", "v"), value) {
					reportWrong("probe %s is %q, expected %q", key, row.GetValue("m", "v"), value)
				}
			}
			cancel()
			if probes.recordCall(callTime, 1, err); err == nil || !isRunning() {
				break
			}
		}
	}
}

// checkFinalState compares the table with the ledgers.
func checkFinalState(table *client.Table) error {
	presentCount, unknownCount := int64(0), int64(0)
	for worker := range ledgers {
		presentCount += int64(bytes.Count(ledgers[worker].states, []byte{statePresent}))
		unknownCount += int64(bytes.Count(ledgers[worker].states, []byte{stateUnknown}))
	}
	switch *mode {
	case "increment":
		counter, err := table.Increment(context.Background(), hotKey, "m", "v", 0)
		if err == nil && (counter < presentCount || counter > presentCount+unknownCount) {
			reportWrong("the counter is %d after %d acknowledged and %d unknown increments", counter, presentCount, unknownCount)
		}
		return err
	case "versions", "columns", "column-queue", "none":
		return nil
	}
	var previousKey []byte
	for row, err := range table.WithRowReuse().Scan(context.Background(), client.Range{}, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		if bytes.Compare(row.Key, previousKey) <= 0 {
			reportWrong("the scan returned %s after %s", row.Key, previousKey)
		}
		if previousKey = append(previousKey[:0], row.Key...); !bytes.HasPrefix(row.Key[7:], []byte(*keyTag)) {
			continue
		}
		worker, sequence := parseName(row.Key)
		if state := ledgers[worker].states[sequence]; state == stateAbsent || !bytes.Equal(row.GetValue("m", "v"), buildValue(worker, sequence)) {
			reportWrong("the scan returned row %s in state %d", row.Key, state)
		} else if state == statePresent {
			presentCount--
		}
	}
	if presentCount != 0 {
		reportWrong("the scan omitted %d acknowledged rows", presentCount)
	}
	return nil
}

func openClient() *client.Client {
	cluster, err := client.Open(client.Config{Seeds: strings.Split(os.Getenv("REGIONDB_CLUSTER"), ",")})
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return cluster
}

func main() {
	flag.Parse()
	for range *clientCount {
		tables = append(tables, openClient().Table(*tableName))
	}
	readTable, probeTable := openClient().Table(*tableName), openClient().Table("probe")
	ledgers, startTime = make([]ledger, *workerCount), time.Now()
	endTime = startTime.Add(*duration)
	var group sync.WaitGroup
	for worker := range *workerCount {
		group.Go(func() {
			for waitForRate(); isRunning() && time.Since(startTime) < *writeDuration; waitForRate() {
				writeOnce(tables[worker%len(tables)], worker)
			}
		})
	}
	for range *readerCount {
		group.Go(func() {
			for ; isRunning(); time.Sleep(*readInterval) {
				readOnce(readTable)
			}
		})
	}
	for region := range *probeRegionCount {
		group.Go(func() { probeRegion(probeTable, region) })
	}
	go func() {
		for range time.Tick(*reportInterval) {
			fmt.Printf("%4.0fs writes %s | reads %s | probes %s\n", time.Since(startTime).Seconds(), writes.formatInterval(), reads.formatInterval(), probes.formatInterval())
		}
	}()
	group.Wait()
	loadSeconds, finalCheck := time.Since(startTime).Seconds(), "skipped"
	if !*skipsFinalCheck {
		finalCheck = "done"
		if err := checkFinalState(readTable); err != nil {
			fmt.Println("final check:", err)
			finalCheck = "failed"
		}
	}
	fmt.Printf("seconds=%.0f writes=%d failed_writes=%d max_write_ms=%d reads=%d failed_reads=%d max_read_ms=%d failed_probes=%d max_probe_ms=%d wrong=%d final_check=%s\n",
		loadSeconds, writes.count.Load(), writes.failureCount.Load(), writes.totalMaxNanoseconds.Load()/1e6, reads.count.Load(), reads.failureCount.Load(),
		reads.totalMaxNanoseconds.Load()/1e6, probes.failureCount.Load(), probes.totalMaxNanoseconds.Load()/1e6, wrongCount.Load(), finalCheck)
}
