// Command replayload creates, fills, probes or checks the table readings:
//
//	replayload create REGION_COUNT | fill DURATION | probe DURATION | check DURATION BATCH_PERCENT RANGE_PERCENT
package main

import (
	"bytes"
	"cmp"
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"errors"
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

const workerCount, rowsPerWorker = 96, 500
const rowCount = workerCount * rowsPerWorker

var (
	table       *client.Table
	randomBytes = make([]byte, 4<<20)
	mutex       sync.Mutex
	counts      = map[string]int{}
	longestCall time.Duration
	digits      = regexp.MustCompile(`[0-9]+`)
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "%05d", index) }

func chooseValue(size int) []byte { return randomBytes[rand.IntN(len(randomBytes)-size):][:size] }

func addCount(name string) int {
	mutex.Lock()
	defer mutex.Unlock()
	counts[name]++
	return counts[name]
}

func recordError(err error) {
	addCount(fmt.Sprintf("error %.160s", digits.ReplaceAllString(err.Error(), "N")))
}

func reportViolation(format string, arguments ...any) {
	if addCount("violations") < 10 {
		fmt.Println(time.Now().Format("15:04:05.000"), "VIOLATION", fmt.Sprintf(format, arguments...))
	}
}

// rowModel is the state of a row that has one writer. isUnknown is permanent, because an unknown write may apply later.
type rowModel struct {
	value     []byte
	counter   int64
	isUnknown bool
}

var model [rowCount]rowModel

func compareRow(index int, actual client.Row) {
	var counter int64
	if encoded := actual.GetValue("m", "n"); encoded != nil {
		counter = int64(binary.BigEndian.Uint64(encoded))
	}
	if expected := model[index]; !expected.isUnknown && (counter != expected.counter || !bytes.Equal(actual.GetValue("m", "v"), expected.value)) {
		reportViolation("row=%d counter=%d value_bytes=%d, expected %d and %d", index, counter, len(actual.GetValue("m", "v")), expected.counter, len(expected.value))
	}
}

func checkScan(ctx context.Context, start, end int) error {
	rows := map[int]client.Row{}
	for next, err := range table.Scan(ctx, client.Range{Start: formatKey(start), End: formatKey(end)}, client.ScanOptions{Reverse: rand.IntN(2) == 0}) {
		if err != nil {
			recordError(err)
			return err
		}
		index, _ := strconv.Atoi(string(next.Key))
		rows[index] = next.Clone()
	}
	for index := start; index < end; index++ {
		compareRow(index, rows[index])
	}
	addCount("scans")
	return nil
}

// isApplied records the outcome of a write to the row with index.
func isApplied(index int, err error) bool {
	if err != nil {
		recordError(err)
		model[index].isUnknown = model[index].isUnknown || errors.Is(err, client.ErrOutcomeUnknown)
	}
	return err == nil
}

func runOperation(first, batchPercent, rangePercent int) {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	index := first + rand.IntN(rowsPerWorker)
	end := min(index+1+rand.IntN(rand.IntN(40)+1), first+rowsPerWorker)
	switch choice := rand.IntN(100); {
	case choice < batchPercent:
		var mutations []*client.Mutation
		var values [][]byte
		for next := index; next < end; next++ {
			size := 1 + rand.IntN(3000)
			if rand.IntN(4000) == 0 {
				size = 1 + rand.IntN(3<<20)
			}
			values = append(values, chooseValue(size))
			mutations = append(mutations, client.NewMutation(formatKey(next)).Set("m", "v", values[next-index]))
		}
		results, _ := table.MutateBatch(ctx, mutations)
		for offset, result := range results {
			if isApplied(index+offset, result.Err) {
				model[index+offset].value = values[offset]
			}
		}
		addCount("batches")
	case choice < batchPercent+rangePercent:
		err := table.DeleteRange(ctx, client.Range{Start: formatKey(index), End: formatKey(end)})
		if err != nil {
			recordError(err)
		}
		for next := index; next < end; next++ {
			model[next] = rowModel{isUnknown: model[next].isUnknown || err != nil}
		}
		addCount("range deletions")
	case choice < 95:
		counter, err := table.Increment(ctx, formatKey(index), "m", "n", 1)
		if isApplied(index, err) {
			if model[index].counter++; counter != model[index].counter && !model[index].isUnknown {
				reportViolation("increment of row=%d returned %d, expected %d", index, counter, model[index].counter)
				model[index].counter = counter
			}
		}
		addCount("increments")
	case choice < 98:
		if actual, err := table.Get(ctx, formatKey(index), nil); err == nil {
			compareRow(index, actual)
		} else {
			recordError(err)
		}
	default:
		_ = checkScan(ctx, index, end)
	}
}

func main() {
	crand.Read(randomBytes)
	connection, err := client.Open(client.Config{Seeds: strings.Split(os.Getenv("REGIONDB_CLUSTER"), ",")})
	if err != nil {
		panic(err)
	}
	table = connection.Table(cmp.Or(os.Getenv("TABLE"), "readings"))
	duration, _ := time.ParseDuration(os.Args[2])
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var workers sync.WaitGroup
	switch os.Args[1] {
	case "create":
		regionCount, _ := strconv.Atoi(os.Args[2])
		spec := client.TableSpec{Name: cmp.Or(os.Getenv("TABLE"), "readings"), Families: []client.Family{{Name: "m", MaxVersions: 1}}}
		for index := 1; index < regionCount; index++ {
			spec.SplitKeys = append(spec.SplitKeys, formatKey(index*rowCount/regionCount))
		}
		if err := connection.CreateTable(context.Background(), spec); err != nil {
			panic(err)
		}
		return
	case "fill":
		valueBytes, _ := strconv.Atoi(cmp.Or(os.Getenv("VALUE_BYTES"), "1000"))
		for range 16 {
			workers.Go(func() {
				for ctx.Err() == nil {
					var mutations []*client.Mutation
					for range max(200_000/valueBytes, 1) {
						mutations = append(mutations, client.NewMutation(fmt.Appendf(formatKey(rand.IntN(rowCount)), "/%d", rand.Uint32())).Set("m", "v", bytes.Repeat(chooseValue(50), valueBytes/50)))
					}
					if _, err := table.MutateBatch(ctx, mutations); err == nil {
						addCount("batches")
					}
				}
			})
		}
	case "queue":
		// One caller appends a row, reads the first row, and deletes the prefix up to it.
		start, lastIndex := time.Now(), 0
		for index := 0; ctx.Err() == nil; index++ {
			key := fmt.Appendf(nil, "q%09d", index)
			_, _ = table.Mutate(ctx, client.NewMutation(key).Set("m", "v", key))
			for range table.Scan(ctx, client.Range{Start: key}, client.ScanOptions{}) { //nolint:errcheck // The scan is only load.
			}
			_ = table.DeleteRange(ctx, client.Range{Start: []byte("q"), End: append(key, 0)})
			if time.Since(start) > 5*time.Second {
				fmt.Println("iterations in 5 s:", index-lastIndex)
				start, lastIndex = time.Now(), index
			}
		}
	case "ranges":
		// 64 callers delete disjoint ranges without rows, and four read.
		padding, _ := strconv.Atoi(os.Args[3])
		for worker := range 68 {
			workers.Go(func() {
				for ctx.Err() == nil {
					callContext, cancel := context.WithTimeout(context.Background(), 20*time.Second)
					key, start, name := fmt.Appendf(formatKey(rand.IntN(rowCount)), "-%d%x", rand.Uint32(), chooseValue(padding/2)), time.Now(), "deletions"
					var err error
					if worker < 64 && os.Getenv("CONTROL") != "" {
						_, err = table.Mutate(callContext, client.NewMutation(key).DeleteRow())
					} else if worker < 64 {
						err = table.DeleteRange(callContext, client.Range{Start: key, End: append(bytes.Clone(key), 1)})
					} else if name = "gets"; worker < 66 {
						_, err = table.Get(callContext, key, nil)
					} else {
						name = "scans"
						for _, err = range table.Scan(callContext, client.Range{Start: key, End: append(bytes.Clone(key), 1)}, client.ScanOptions{}) { //nolint:revive // Only the last error counts.
						}
					}
					cancel()
					if addCount(name); err != nil {
						recordError(fmt.Errorf("%s: %s", name, err.Error()[max(len(err.Error())-140, 0):]))
					}
					mutex.Lock()
					longestCall = max(longestCall, time.Since(start))
					mutex.Unlock()
				}
			})
		}
	case "appends":
		// Each caller appends to its own rows, so a closed region delays only its own callers. A reply has the whole value.
		valueBytes, _ := strconv.Atoi(os.Args[3])
		for worker := range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil {
					mutation := client.NewMutation(formatKey(worker*rowsPerWorker + rand.IntN(rowsPerWorker)))
					if valueBytes == 0 {
						mutation.Increment("m", "n", 1)
					} else {
						mutation.Set("m", "v", chooseValue(valueBytes)).Append("m", "v", []byte("x"))
					}
					if _, err := table.Mutate(ctx, mutation); err == nil {
						addCount("writes")
					}
				}
			})
		}
	case "probe":
		var failedCount atomic.Int64
		start := time.Now()
		for index := 0; index < rowCount; index += 100 {
			workers.Go(func() {
				if _, err := table.Get(ctx, formatKey(index), nil); err != nil {
					recordError(err)
					failedCount.Add(1)
				}
			})
		}
		workers.Wait()
		fmt.Printf("probe: failed_get_count=%d of %d, duration=%v %v\n", failedCount.Load(), rowCount/100, time.Since(start).Round(time.Millisecond), counts)
		os.Exit(int(min(failedCount.Load(), 1)))
	case "check":
		batchPercent, _ := strconv.Atoi(os.Args[3])
		rangePercent, _ := strconv.Atoi(os.Args[4])
		for worker := range workerCount {
			workers.Go(func() {
				first := worker * rowsPerWorker
				for ctx.Err() == nil {
					start := time.Now()
					runOperation(first, batchPercent, rangePercent)
					mutex.Lock()
					longestCall = max(longestCall, time.Since(start))
					mutex.Unlock()
				}
				finalContext, cancel := context.WithTimeout(context.Background(), time.Minute)
				defer cancel()
				if err := checkScan(finalContext, first, first+rowsPerWorker); err != nil {
					reportViolation("final scan: %v", err)
				}
				for _, expected := range model[first : first+rowsPerWorker] {
					if expected.isUnknown {
						addCount("unknown rows")
					}
				}
			})
		}
	}
	workers.Wait()
	fmt.Println("RESULT longest_call", longestCall, counts)
	os.Exit(min(counts["violations"], 1))
}
