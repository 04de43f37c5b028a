package integration

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
)

var (
	soakDuration       = flag.Duration("soak", 0, "length of TestSoakThroughWindows, at least 8m; zero skips it")
	soakDeletedPercent = flag.Int("soak-deleted-percent", 1, "share of the readings that TestSoakThroughWindows deletes; 30 causes purges")
)

const (
	// A window is an eighth of the TTL. In each step, every meter gets a reading.
	soakTTL, soakStepInterval = 64 * time.Second, 500 * time.Millisecond
	soakLiveStepCount         = int(soakTTL / soakStepInterval)
	soakMeterCount            = 1000
	// A region's window has 2 MB, and six flushes.
	soakColumnCount, soakValueBytes, soakFlushInterval = 4, 64, soakTTL / 48
	soakCorrectedPercent                               = 2
	// A meter's status row is overwritten once in soakStatusStepCount steps.
	soakStatusStepCount, soakStatusReading = 10, 99_999_999
	soakReaderCount, soakReadInterval      = 4, 4 * time.Millisecond
	// A cell may be present or absent for soakExpiryTolerance around its expiry.
	soakExpiryTolerance = 2 * time.Second
	// absentStep stands for a row that does not exist.
	absentStep = -1
)

// TestSoakThroughWindows appends, corrects, deletes and expires readings on real servers, and checks every
// read. It logs a sample every half TTL, and compares the last third of the samples with the first third.
func TestSoakThroughWindows(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("set -soak to run it")
	}
	f := newFixture(t, localcluster.Options{ServerCount: 3, CoordinatorCount: 1, MemoryMiB: 256})
	require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{
		Name: "soak", Families: []client.Family{{Name: family, MaxVersions: 1, TTL: soakTTL}}, SplitKeys: [][]byte{formatSoakKey(soakMeterCount/2, 0)},
	}))
	s := &soak{fixture: f, table: f.client.Table("soak"), startTime: time.Now()}
	s.completedStep.Store(absentStep)
	ctx, cancel := context.WithCancel(t.Context())
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(interval time.Duration, action func(context.Context) error) {
		group.Go(func() error {
			for clock.Sleep(ctx, interval) {
				if err := action(t.Context()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	repeat(0, s.writeStep)
	repeat(soakFlushInterval, s.table.Flush)
	for range soakReaderCount {
		repeat(soakReadInterval, s.checkGet)
	}
	repeat(soakStepInterval/4, s.checkScan)
	samples := map[string][]float64{}
	for time.Since(s.startTime) < *soakDuration && clock.Sleep(ctx, soakTTL/2) {
		sample := s.takeSample()
		t.Logf("%.0f windows: %v", 8*time.Since(s.startTime).Seconds()/soakTTL.Seconds(), sample)
		for name, value := range sample {
			if time.Since(s.startTime) > 2*soakTTL {
				samples[name] = append(samples[name], value)
			}
		}
	}
	cancel()
	require.NoError(t, group.Wait())
	for name, values := range samples {
		// The lowest value of each third leaves out the moments of a compaction, and the noise of the machine.
		third, maxGrowth := len(values)/3, 1.25
		if name == "get_p99_ms" {
			maxGrowth = 2
		}
		require.LessOrEqual(t, slices.Min(values[len(values)-third:]), maxGrowth*slices.Max(values[:third]), name)
	}
	liveMiB := float64(soakLiveStepCount*soakMeterCount*soakColumnCount*soakValueBytes) / (1 << 20)
	require.Less(t, slices.Max(samples["listed_mib"]), 1.6*liveMiB)
	// A replaced file stays for up to 15 s, which the test does not shorten. That is two windows, each written several times.
	require.Less(t, slices.Max(samples["copy_mib"]), 3*liveMiB)
	s.requireCollection()
}

type soak struct {
	*fixture
	table     *client.Table
	startTime time.Time
	// All writes up to completedStep are acknowledged, and none after the next step is sent.
	completedStep atomic.Int64

	mutex        sync.Mutex
	getDurations []time.Duration
}

func formatSoakKey(meter, reading int) []byte { return fmt.Appendf(nil, "%06d#%08d", meter, reading) }

func (s *soak) getStepTime(step int) time.Time {
	return s.startTime.Add(time.Duration(step) * soakStepInterval)
}

// getUpdate returns the step that corrects or deletes a reading, or absentStep. It may follow the reading's expiry.
func getUpdate(meter, reading int) (step int, isDeletion bool) {
	hash := dataset.Hash(uint64(meter)<<32, uint64(reading))
	if percent := int(hash % 100); percent < soakCorrectedPercent+*soakDeletedPercent {
		return reading + 1 + int(hash>>32)%soakLiveStepCount, percent >= soakCorrectedPercent
	}
	return absentStep, false
}

// getWritingStep returns the step whose value a row has after completedStep, without regard to the TTL.
func getWritingStep(meter, reading, completedStep int) int {
	updateStep, isDeletion := getUpdate(meter, reading)
	switch {
	case reading == soakStatusReading:
		return max(completedStep-(completedStep+meter+soakStatusStepCount)%soakStatusStepCount, absentStep)
	case reading > completedStep:
		return absentStep
	case updateStep == absentStep || updateStep > completedStep:
		return reading
	case isDeletion:
		return absentStep
	default:
		return updateStep
	}
}

func newSoakValue(meter, reading, step, column int) (value []byte) {
	for seed := dataset.Hash(dataset.Hash(uint64(meter)<<32, uint64(reading)), uint64(step*soakColumnCount+column)); len(value) < soakValueBytes; {
		value = binary.BigEndian.AppendUint64(value, dataset.Hash(seed, uint64(len(value))))
	}
	return value
}

func (s *soak) writeStep(ctx context.Context) error {
	step := int(s.completedStep.Load()) + 1
	time.Sleep(time.Until(s.getStepTime(step)))
	var mutations []*client.Mutation
	addRow := func(meter, reading int) {
		mutation := client.NewMutation(formatSoakKey(meter, reading))
		for column := range soakColumnCount {
			mutation.SetAt(family, fmt.Sprint(column), s.getStepTime(step).UnixMicro(), newSoakValue(meter, reading, step, column))
		}
		mutations = append(mutations, mutation)
	}
	for meter := range soakMeterCount {
		addRow(meter, step)
		if getWritingStep(meter, soakStatusReading, step) == step {
			addRow(meter, soakStatusReading)
		}
		for reading := max(step-soakLiveStepCount, 0); reading < step; reading++ {
			if updateStep, isDeletion := getUpdate(meter, reading); updateStep == step && isDeletion {
				mutations = append(mutations, client.NewMutation(formatSoakKey(meter, reading)).DeleteRow())
			} else if updateStep == step {
				addRow(meter, reading)
			}
		}
	}
	if _, err := s.table.MutateBatch(ctx, mutations); err != nil {
		return fmt.Errorf("step %d: %w", step, err)
	}
	s.completedStep.Store(int64(step))
	return nil
}

// checkRow accepts the state of a row at any time since the read began, at startTime and after firstStep.
func (s *soak) checkRow(meter, reading int, actual client.Row, firstStep int, startTime time.Time) error {
	for completedStep := firstStep; completedStep <= int(s.completedStep.Load())+1; completedStep++ {
		step := getWritingStep(meter, reading, completedStep)
		expiryTime := s.getStepTime(step).Add(soakTTL)
		isEqual := step != absentStep && len(actual.Cells) == soakColumnCount && startTime.Sub(expiryTime) < soakExpiryTolerance
		for column, cell := range actual.Cells {
			isEqual = isEqual && bytes.Equal(cell.Value, newSoakValue(meter, reading, step, column))
		}
		if isEqual || !actual.Exists() && (step == absentStep || time.Until(expiryTime) < soakExpiryTolerance) {
			return nil
		}
	}
	return fmt.Errorf("after step %d, row %s has the cells %v, expected those of step %d", firstStep, formatSoakKey(meter, reading), actual.Cells, getWritingStep(meter, reading, firstStep))
}

// checkGet reads a status row, or a reading of up to three times the TTL's age.
func (s *soak) checkGet(ctx context.Context) error {
	firstStep, startTime := int(s.completedStep.Load()), time.Now()
	meter, reading := rand.IntN(soakMeterCount), max(firstStep-rand.IntN(1+rand.IntN(3*soakLiveStepCount)), 0)
	if rand.IntN(10) == 0 {
		reading = soakStatusReading
	}
	actual, err := s.table.Get(ctx, formatSoakKey(meter, reading), nil)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.getDurations = append(s.getDurations, time.Since(startTime))
	s.mutex.Unlock()
	return s.checkRow(meter, reading, actual, firstStep, startTime)
}

// checkScan checks every row that a meter has ever had.
func (s *soak) checkScan(ctx context.Context) error {
	firstStep, startTime, meter := int(s.completedStep.Load()), time.Now(), rand.IntN(soakMeterCount)
	rows := map[string]client.Row{}
	for row, err := range s.table.Scan(ctx, client.Range{Start: formatSoakKey(meter, 0), End: formatSoakKey(meter, soakStatusReading)}, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		rows[string(row.Key)] = row.Clone()
	}
	for reading := range int(s.completedStep.Load()) + 2 {
		key := string(formatSoakKey(meter, reading))
		if err := s.checkRow(meter, reading, rows[key], firstStep, startTime); err != nil {
			return fmt.Errorf("scan: %w", err)
		}
		delete(rows, key)
	}
	if len(rows) > 0 {
		return fmt.Errorf("the scan of meter %d has %d rows that were never written", meter, len(rows))
	}
	return nil
}

func (s *soak) takeSample() map[string]float64 {
	s.mutex.Lock()
	durations := s.getDurations
	s.getDurations = nil
	s.mutex.Unlock()
	slices.Sort(durations)
	sample := map[string]float64{"get_p99_ms": float64(durations[len(durations)*99/100].Microseconds()) / 1000}
	listedBytes, maxFileCount := s.measureListedFiles()
	sample["listed_mib"], sample["region_files"] = float64(listedBytes>>20), float64(maxFileCount)
	for _, name := range s.ListServerNames() {
		sample["copy_mib"] = max(sample["copy_mib"], float64(s.measureCopyBytes(name)>>20))
	}
	return sample
}

// measureListedFiles returns the bytes of the table's files, and the most files of one region.
func (s *soak) measureListedFiles() (byteCount int64, maxFileCount uint64) {
	regions, err := s.table.ListRegions(s.t.Context())
	require.NoError(s.t, err)
	for _, region := range regions {
		byteCount, maxFileCount = byteCount+int64(region.FileBytes), max(maxFileCount, region.FileCount)
	}
	return byteCount, maxFileCount
}

// measureCopyBytes returns the size of the files on a server's disk. Each server has a copy of every file.
func (s *soak) measureCopyBytes(serverName string) (byteCount int64) {
	_, directory := s.OpenDisk(serverName)
	require.NoError(s.t, fs.WalkDir(os.DirFS(filepath.Join(directory, "files")), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil { // The file may have been collected.
				byteCount += info.Size()
			}
		}
		return err
	}))
	return byteCount
}

// requireCollection waits for two collections at most, until each disk has had only the listed files.
func (s *soak) requireCollection() {
	const timeout, maxExcessBytes = 30 * time.Second, 1 << 20
	serverNames := slices.Clone(s.ListServerNames())
	for deadline := time.Now().Add(timeout); len(serverNames) > 0; time.Sleep(100 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "%v have over %d bytes of unlisted files after %v", serverNames, maxExcessBytes, timeout)
		listedBytes, _ := s.measureListedFiles()
		serverNames = slices.DeleteFunc(serverNames, func(name string) bool { return s.measureCopyBytes(name) <= listedBytes+maxExcessBytes })
	}
}
