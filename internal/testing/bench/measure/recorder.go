// Package measure records the outcome of every request and summarizes them.
//
// A recorder keeps 12 bytes per request instead of live histograms, because the
// times and victims of externally injected faults are known only afterwards.
// All times count from the end of the warm-up.
package measure

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// SlowReadThreshold is the latency above which a single-row read is slow.
const SlowReadThreshold = 10 * time.Millisecond

const (
	samplesPerChunk = 4096
	failureMarker   = math.MaxUint32
	maxExampleCount = 10
)

// Outcome is the result of one request.
type Outcome struct {
	// SentAt is when the generator began the request, FinishedAt when it ended.
	SentAt, FinishedAt time.Duration
	RowCount           int
	// Failure is the store's error; Violation is the checker's.
	Failure, Violation error
}

type sample struct {
	scheduledMilliseconds int32
	// latencyMicroseconds is failureMarker for a failed request.
	latencyMicroseconds uint32
	meter               int32
}

func (s sample) getScheduledAt() time.Duration {
	return time.Duration(s.scheduledMilliseconds) * time.Millisecond
}

func (s sample) isFailed() bool { return s.latencyMicroseconds == failureMarker }

// operationLog holds one operation's samples in the order of completion.
type operationLog struct {
	operation   *workload.Operation
	chunks      []*[samplesPerChunk]sample
	sampleCount int
	// reportedCount is the number of samples that TakeProgress has covered.
	reportedCount int
	// rowCount and wrongCount cover the measured window.
	rowCount, wrongCount int64
}

func (l *operationLog) appendSample(added sample) {
	if l.sampleCount == len(l.chunks)*samplesPerChunk {
		l.chunks = append(l.chunks, new([samplesPerChunk]sample))
	}
	l.chunks[l.sampleCount/samplesPerChunk][l.sampleCount%samplesPerChunk] = added
	l.sampleCount++
}

// iterateSamples yields the samples from start on, each with its latency. A
// failed request has the longest timeout of its operation as latency, which
// ranks it above all that succeeded.
func (l *operationLog) iterateSamples(start int) iter.Seq2[sample, time.Duration] {
	timeout := l.operation.GetTimeout(l.operation.Rows.Max)
	return func(yield func(sample, time.Duration) bool) {
		for index := start; index < l.sampleCount; index++ {
			next, latency := l.chunks[index/samplesPerChunk][index%samplesPerChunk], timeout
			if !next.isFailed() {
				latency = time.Duration(next.latencyMicroseconds) * time.Microsecond
			}
			if !yield(next, latency) {
				return
			}
		}
	}
}

// Errors counts errors of one kind and keeps the first messages.
type Errors struct {
	Count    int64
	Examples []string
}

// Add counts an error, unless it is nil.
func (e *Errors) Add(operationName string, err error) {
	if err == nil {
		return
	}
	e.Count++
	if len(e.Examples) < maxExampleCount {
		e.Examples = append(e.Examples, operationName+": "+err.Error())
	}
}

// Accumulate adds the errors of other.
func (e *Errors) Accumulate(other Errors) {
	e.Count += other.Count
	e.Examples = append(e.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(e.Examples))]...)
}

// Recorder collects the outcomes of one trial. It is safe for concurrent use.
type Recorder struct {
	duration time.Duration

	mutex sync.Mutex
	logs  []operationLog
	lag   denseHistogram
	// failures and violations include the warm-up.
	failures, violations Errors
}

// NewRecorder returns an empty recorder.
func NewRecorder(w *workload.Workload) *Recorder {
	recorder := &Recorder{duration: w.DurationSeconds.ToDuration(), lag: newDenseHistogram()}
	for index := range w.Operations {
		recorder.logs = append(recorder.logs, operationLog{operation: &w.Operations[index]})
	}
	return recorder
}

// Record adds the outcome of a request.
func (r *Recorder) Record(request *traffic.Request, outcome *Outcome) {
	added := sample{
		scheduledMilliseconds: int32(math.Floor(float64(request.At) / float64(time.Millisecond))),
		latencyMicroseconds:   uint32(min((outcome.FinishedAt - request.At).Microseconds(), failureMarker-1)),
		meter:                 int32(request.Meter),
	}
	if outcome.Failure != nil {
		added.latencyMicroseconds = failureMarker
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log := &r.logs[request.OperationIndex]
	log.appendSample(added)
	r.failures.Add(log.operation.Name, outcome.Failure)
	r.violations.Add(log.operation.Name, outcome.Violation)
	if request.At >= 0 {
		r.lag.recordLatency(outcome.SentAt-request.At, 1)
		log.rowCount += int64(outcome.RowCount)
		if outcome.Violation != nil {
			log.wrongCount++
		}
	}
}

// Progress describes a running trial.
type Progress struct {
	// These cover the requests that finished since the previous call.
	ReadCount, WriteCount int64
	ReadLatency           Histogram
	// These cover the whole trial.
	FailedCount, WrongCount int64
	// Counters holds the cumulative counters of each generator, by name.
	Counters map[string]driver.Counters
}

// Accumulate adds the progress of another generator.
func (p *Progress) Accumulate(other *Progress) {
	p.ReadCount += other.ReadCount
	p.WriteCount += other.WriteCount
	p.ReadLatency.Accumulate(other.ReadLatency)
	p.FailedCount += other.FailedCount
	p.WrongCount += other.WrongCount
	maps.Copy(p.Counters, other.Counters)
}

// TakeProgress returns what has happened since its previous call.
func (r *Recorder) TakeProgress() Progress {
	// Samples never change, so a copy of each log can be read without the lock.
	r.mutex.Lock()
	progress := Progress{FailedCount: r.failures.Count, WrongCount: r.violations.Count}
	logs := slices.Clone(r.logs)
	for index := range r.logs {
		r.logs[index].reportedCount = r.logs[index].sampleCount
	}
	r.mutex.Unlock()

	readLatency := newDenseHistogram()
	for _, log := range logs {
		count := int64(log.sampleCount - log.reportedCount)
		switch {
		case log.operation.IsSingleRowRead():
			progress.ReadCount += count
			for _, latency := range log.iterateSamples(log.reportedCount) {
				readLatency.recordLatency(latency, 1)
			}
		case log.operation.Type.IsWrite():
			progress.WriteCount += count
		}
	}
	progress.ReadLatency = readLatency.exportHistogram()
	return progress
}
