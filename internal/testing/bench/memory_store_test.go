package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// defect is a way in which memoryStore answers wrongly.
type defect int

const (
	noDefect defect = iota
	corruptsValues
	ignoresOverwrites
	losesAppends
	duplicatesScanRows
	skipsScanRows
	failsGets
	losesLastRowOfBatch
	endsScansEarly
	dropsTrailingZeros
	ignoresTTL
	expiresEarly
)

// memoryStore implements every driver interface over a sorted map.
type memoryStore struct {
	// defect takes effect when the preload has finished.
	defect   defect
	isLoaded atomic.Bool
	// getLatency is the service time of a get. Gets are served one at a time.
	getLatency time.Duration
	getSlot    chan struct{}
	isExternal bool

	mutex        sync.Mutex
	keys         []string
	rows         map[string]map[string][]byte
	regions      []driver.Region
	servers      []driver.Server
	calls        map[string]int
	stalledUntil map[string]time.Time

	createdAt time.Time
	// flushedTimestamps holds the newestTimestamp at each flush of the table.
	newestTimestamp   int64
	flushedTimestamps []int64
	ttl               time.Duration
	// cellTimes holds the timestamp of each cell that was written with one, by key and qualifier.
	cellTimes map[[2]string]time.Time
}

func newMemoryStore(serverCount int) *memoryStore {
	s := &memoryStore{
		rows: map[string]map[string][]byte{}, cellTimes: map[[2]string]time.Time{},
		calls: map[string]int{}, stalledUntil: map[string]time.Time{}, getSlot: make(chan struct{}, 1),
	}
	for index := range serverCount {
		s.servers = append(s.servers, driver.Server{Name: fmt.Sprint("server-", index), IsLive: true})
	}
	return s
}

func (s *memoryStore) countCall(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls[name]++
	return nil
}

func (s *memoryStore) hasDefect(expected defect) bool {
	return s.defect == expected && s.isLoaded.Load()
}

// waitForOwner blocks while the owner of key is failing over.
func (s *memoryStore) waitForOwner(key []byte) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.regions, func(r driver.Region) bool { return len(r.EndKey) == 0 || bytes.Compare(key, r.EndKey) < 0 })
	stalledUntil := s.stalledUntil[s.regions[index].Server]
	s.mutex.Unlock()
	time.Sleep(time.Until(stalledUntil))
}

func (s *memoryStore) readRow(key string, columns [][]byte) []driver.Cell {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var cells []driver.Cell
	for _, qualifier := range slices.Sorted(maps.Keys(s.rows[key])) {
		if s.isExpired(key, qualifier) {
			continue
		}
		if columns == nil || slices.ContainsFunc(columns, func(column []byte) bool { return string(column) == qualifier }) {
			cells = append(cells, driver.Cell{Qualifier: []byte(qualifier), Value: bytes.Clone(s.rows[key][qualifier])})
		}
	}
	if len(cells) > 0 && s.hasDefect(corruptsValues) {
		cells[0].Value[0] ^= 0x40
	}
	if len(cells) > 0 && s.hasDefect(dropsTrailingZeros) {
		cells[0].Value = bytes.TrimRight(cells[0].Value, "0")
	}
	return cells
}

func (s *memoryStore) SetTTL(ttl time.Duration) { s.ttl = ttl }

func (s *memoryStore) isExpired(key, qualifier string) bool {
	cellTime, hasTimestamp := s.cellTimes[[2]string{key, qualifier}]
	if s.hasDefect(expiresEarly) {
		cellTime = cellTime.Add(-time.Minute)
	}
	return hasTimestamp && s.ttl > 0 && time.Since(cellTime) >= s.ttl && !s.hasDefect(ignoresTTL)
}

func (s *memoryStore) OpenClient(string) (driver.Client, error) { return s, s.countCall("open") }
func (s *memoryStore) GetCoordinatorRequestCount() int64        { return 0 }
func (s *memoryStore) GetReroutes() driver.Reroutes             { return driver.Reroutes{} }
func (s *memoryStore) Close() error                             { return s.countCall("close") }

func (s *memoryStore) Get(ctx context.Context, key []byte, columns [][]byte, visit driver.RowVisitor) error {
	if s.hasDefect(failsGets) {
		return errors.New("injected failure")
	}
	s.waitForOwner(key)
	s.getSlot <- struct{}{}
	time.Sleep(s.getLatency)
	<-s.getSlot
	return s.MultiGet(ctx, [][]byte{key}, columns, visit)
}

func (s *memoryStore) MultiGet(_ context.Context, keys [][]byte, columns [][]byte, visit driver.RowVisitor) error {
	for _, key := range keys {
		if cells := s.readRow(string(key), columns); len(cells) > 0 {
			visit(key, cells)
		}
	}
	return nil
}

func (s *memoryStore) listKeys(start, end []byte) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startIndex, _ := slices.BinarySearch(s.keys, string(start))
	endIndex := len(s.keys)
	if len(end) > 0 {
		endIndex, _ = slices.BinarySearch(s.keys, string(end))
	}
	return slices.Clone(s.keys[startIndex:endIndex])
}

func (s *memoryStore) Scan(_ context.Context, scan driver.Scan, visit driver.RowVisitor) error {
	keys := s.listKeys(scan.Start, scan.End)
	if scan.Reverse {
		slices.Reverse(keys)
	}
	if len(keys) > 3 && s.hasDefect(duplicatesScanRows) {
		keys = slices.Insert(keys, 2, keys[2])
	}
	if len(keys) > 3 && s.hasDefect(skipsScanRows) {
		keys = slices.Delete(keys, 2, 3)
	}
	if len(keys) > 3 && s.hasDefect(endsScansEarly) {
		keys = keys[:len(keys)-1]
	}
	rowCount := 0
	for _, key := range keys {
		if cells := s.readRow(key, scan.Columns); len(cells) > 0 {
			visit([]byte(key), cells)
			rowCount++
			if rowCount == scan.Limit {
				break
			}
		}
	}
	return nil
}

func (s *memoryStore) Write(_ context.Context, mutations []driver.Mutation) error {
	s.waitForOwner(mutations[0].Key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(mutations) > 1 && s.hasDefect(losesLastRowOfBatch) {
		mutations = mutations[:len(mutations)-1]
	}
	for _, mutation := range mutations {
		key := string(mutation.Key)
		s.newestTimestamp = max(s.newestTimestamp, mutation.Timestamp)
		index, isPresent := slices.BinarySearch(s.keys, key)
		if isPresent && s.hasDefect(ignoresOverwrites) || !isPresent && s.hasDefect(losesAppends) {
			continue
		}
		if !isPresent {
			s.keys = slices.Insert(s.keys, index, key)
		}
		if !isPresent || len(mutation.Cells) == 0 {
			s.rows[key] = map[string][]byte{}
		}
		for _, cell := range mutation.Cells {
			s.rows[key][string(cell.Qualifier)] = bytes.Clone(cell.Value)
			delete(s.cellTimes, [2]string{key, string(cell.Qualifier)})
			if mutation.Timestamp != 0 {
				s.cellTimes[[2]string{key, string(cell.Qualifier)}] = time.UnixMicro(mutation.Timestamp)
			}
		}
	}
	return nil
}

func (s *memoryStore) DeleteRange(_ context.Context, start, end []byte) error {
	keys := s.listKeys(start, end)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		clear(s.rows[key])
	}
	return nil
}

func (s *memoryStore) Echo(context.Context, []byte, int, int) error { return s.countCall("echo") }

func (s *memoryStore) CreateTable(_ context.Context, _ string, splitKeys [][]byte) error {
	s.createdAt = time.Now()
	bounds := slices.Concat([][]byte{nil}, splitKeys, [][]byte{nil})
	for index := range len(bounds) - 1 {
		s.regions = append(s.regions, driver.Region{StartKey: bounds[index], EndKey: bounds[index+1], Server: s.servers[index%len(s.servers)].Name})
	}
	return nil
}

func (s *memoryStore) ListRegions(context.Context) ([]driver.Region, error) { return s.regions, nil }
func (s *memoryStore) FlushRegion(context.Context, []byte) error            { return s.countCall("flush") }
func (s *memoryStore) CompactRegion(context.Context, []byte) error          { return s.countCall("compact") }
func (s *memoryStore) MoveRegion(context.Context, []byte) error             { return s.countCall("move") }
func (s *memoryStore) SplitRegion(context.Context, []byte) error            { return s.countCall("split") }
func (s *memoryStore) MergeRegion(context.Context, []byte) error            { return s.countCall("merge") }
func (s *memoryStore) DrainServer(context.Context, string) error            { return s.countCall("drain") }
func (s *memoryStore) IsPageCacheExcluded() bool                            { return false }
func (s *memoryStore) GetGeneratorArguments() []string                      { return nil }

func (s *memoryStore) FlushTable(context.Context) error {
	s.flushedTimestamps = append(s.flushedTimestamps, s.newestTimestamp)
	return s.countCall("flush table")
}

func (s *memoryStore) SetPaused(_ context.Context, _, isBalancerPaused bool) error {
	s.isLoaded.Store(!isBalancerPaused)
	return nil
}

func (s *memoryStore) GetStatus(context.Context) (driver.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return driver.Status{Coordinators: []string{"coordinator-1"}, Servers: slices.Clone(s.servers)}, nil
}

func (s *memoryStore) GetCounters(context.Context) map[string]driver.Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return map[string]driver.Counters{"server-0": {driver.CatalogRequestCount: float64(100 * s.calls["kill"])}}
}

func (s *memoryStore) GetNodes() driver.Nodes {
	if s.isExternal {
		return nil
	}
	return s
}

// failoverTime is how long the regions of a killed server are unavailable.
const failoverTime = 2 * time.Second

func (s *memoryStore) KillNode(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls["kill"]++
	s.stalledUntil[name] = time.Now().Add(failoverTime)
	if index := slices.IndexFunc(s.servers, func(server driver.Server) bool { return server.Name == name }); index >= 0 {
		s.servers[index].IsLive, s.servers[index].FencedAt = false, time.Now().Add(time.Second)
	}
	return nil
}

func (s *memoryStore) WipeNode(string) error                     { return s.countCall("wipe") }
func (s *memoryStore) StartNode(context.Context, string) error   { return s.countCall("start") }
func (s *memoryStore) PauseNode(string) error                    { return s.countCall("pause") }
func (s *memoryStore) ResumeNode(string) error                   { return s.countCall("resume") }
func (s *memoryStore) IsolateNode(context.Context, string) error { return s.countCall("isolate") }
func (s *memoryStore) HealNode(context.Context, string) error    { return s.countCall("heal") }
func (s *memoryStore) AddServer(context.Context) (string, error) { return "added", s.countCall("add") }
