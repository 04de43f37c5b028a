package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pageDuration = 2 * time.Millisecond

// pageServer has one processor behind a Queue, and simulated time.
type pageServer struct {
	mutex     sync.Mutex
	queue     Queue
	isBusy    bool
	calls     sync.WaitGroup
	outcomes  []scanOutcome
	startTime time.Time
}

type scanOutcome struct {
	start, end time.Duration
	err        error
}

func runPageServer(t *testing.T, test func(*testing.T, *pageServer)) {
	synctest.Test(t, func(t *testing.T) { test(t, &pageServer{startTime: time.Now()}) })
}

func (s *pageServer) runPage(terms Terms, duration time.Duration, keys ...any) error {
	s.mutex.Lock()
	waiter := s.queue.AddWaiter(terms, keys...)
	s.isBusy = s.isBusy || s.queue.AdmitNext()
	s.mutex.Unlock()
	if <-waiter.Decided; waiter.Err == nil {
		time.Sleep(duration)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isBusy = s.queue.AdmitNext()
	}
	return waiter.Err
}

func (s *pageServer) runScan(pageCount int, timeout time.Duration) (err error) {
	start := time.Now()
	for index := 0; index < pageCount && err == nil; index++ {
		if err = s.runPage(Terms{max(timeout-time.Since(start), 1), index > 0}, pageDuration); time.Since(start) > timeout {
			err = ErrDeadline
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outcomes = append(s.outcomes, scanOutcome{start.Sub(s.startTime), time.Since(s.startTime), err})
	return err
}

// offerScans offers factor times the capacity.
func (s *pageServer) offerScans(factor float64, pageCount int, timeout, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(float64(pageCount) * float64(pageDuration) / factor)) {
		s.calls.Go(func() { _ = s.runScan(pageCount, timeout) })
	}
}

func (s *pageServer) countOutcomes(isCounted func(scanOutcome) bool) (count int) {
	s.calls.Wait()
	for _, outcome := range s.outcomes {
		if isCounted(outcome) {
			count++
		}
	}
	return count
}

func hasFailed(outcome scanOutcome) bool { return outcome.err != nil }

func TestOverloadKeepsGoodputAndEndsWithinTwoSeconds(t *testing.T) {
	const duration = 20 * time.Second
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
		for _, pageCount := range []int{1, 4, 40} {
			for _, factor := range []float64{1.5, 5} {
				runPageServer(t, func(t *testing.T, s *pageServer) {
					s.offerScans(factor, pageCount, timeout, duration)
					s.offerScans(0.3, pageCount, timeout, 4*time.Second)
					successCount := s.countOutcomes(func(o scanOutcome) bool { return o.err == nil && o.end > duration/2 && o.end <= duration })
					scanDuration := time.Duration(pageCount) * pageDuration
					require.GreaterOrEqual(t, time.Duration(successCount)*scanDuration, duration/2*9/10, "timeout=%v pageCount=%d factor=%v", timeout, pageCount, factor)
					require.Zero(t, s.countOutcomes(func(o scanOutcome) bool {
						return o.end > duration+2*time.Second && (o.err != nil || o.end-o.start > 2*scanDuration)
					}), "timeout=%v pageCount=%d factor=%v", timeout, pageCount, factor)
				})
			}
		}
	}
}

func TestBurstWithinItsTimeoutFailsNothingAndDelaysNoLaterCall(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		s.offerScans(5, 2, time.Minute, 4*time.Second)
		s.offerScans(0.3, 2, time.Minute, 10*time.Second)
		require.Zero(t, s.countOutcomes(hasFailed))
		require.Zero(t, s.countOutcomes(func(o scanOutcome) bool { return o.start > 6*time.Second && o.end-o.start > 10*pageDuration }))
	})
}

func TestClosedLoopStarvesNoCaller(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		for range 500 { // They queue 2 s of work.
			s.calls.Go(func() {
				for time.Since(s.startTime) < 15*time.Second {
					_ = s.runScan(2, 5*time.Second)
				}
			})
		}
		require.Zero(t, s.countOutcomes(hasFailed))
	})
}

func TestStallRefusesNoCallBeforeItsDeadline(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		go func() { _ = s.runPage(Terms{}, 4*time.Second) }()
		s.offerScans(0.3, 1, 5*time.Second, 10*time.Second)
		require.Zero(t, s.countOutcomes(func(o scanOutcome) bool { return o.err != nil && o.end-o.start < 5*time.Second }))
	})
}

func TestShortTimeoutsShedNoCallWithALongOne(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		s.calls.Go(func() { s.offerScans(3, 1, 4*time.Second, 10*time.Second) })
		for range 10 {
			require.NoError(t, s.runScan(1, time.Minute))
		}
		require.Positive(t, s.countOutcomes(hasFailed))
	})
}

func TestEndlessScansStarveNoNewOne(t *testing.T) {
	for scanCount, maxDuration := range map[int]time.Duration{20: 2 * pageDuration, 400: maxWorkTime + time.Second} {
		runPageServer(t, func(t *testing.T, s *pageServer) {
			for range scanCount {
				s.calls.Go(func() {
					for time.Since(s.startTime) < 10*time.Second {
						require.NoError(t, s.runPage(Terms{time.Minute, true}, pageDuration))
					}
				})
			}
			time.Sleep(2*time.Second + pageDuration/2)
			start := time.Now()
			require.NoError(t, s.runScan(1, time.Minute))
			require.LessOrEqual(t, time.Since(start), maxDuration)
			s.calls.Wait()
		})
	}
}

func TestRemovedWaiterIsRefusedAndSkipped(t *testing.T) {
	var queue Queue
	first, second, third := queue.AddWaiter(Terms{}, "a"), queue.AddWaiter(Terms{}, "a"), queue.AddWaiter(Terms{}, "a")
	queue.RemoveWaiter(second)
	require.True(t, queue.AdmitNext())
	queue.RemoveWaiter(first)
	require.True(t, queue.AdmitNext())
	require.False(t, queue.AdmitNext())
	require.Equal(t, []error{nil, ErrDeadline, nil}, []error{first.Err, second.Err, third.Err})
}

func TestSeparateStallsRefuseNoCallBeforeItsDeadline(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		for range 3 {
			go func() { _ = s.runPage(Terms{}, 1200*time.Millisecond) }()
			s.offerScans(0.3, 1, 2*time.Second, 3*time.Second)
		}
		require.Zero(t, s.countOutcomes(hasFailed))
	})
}

func TestScansOfOneClientDelayNoNewScanOfAnother(t *testing.T) {
	runPageServer(t, func(t *testing.T, s *pageServer) {
		for index := range 400 {
			s.calls.Go(func() {
				for time.Since(s.startTime) < 10*time.Second {
					require.NoError(t, s.runPage(Terms{time.Minute, index >= 10}, pageDuration, "export"))
				}
			})
		}
		for time.Since(s.startTime) < 8*time.Second {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			assert.NoError(t, s.runPage(Terms{Timeout: time.Second}, pageDuration, "dashboard"))
			assert.LessOrEqual(t, time.Since(start), 5*pageDuration)
		}
		s.calls.Wait()
	})
}
