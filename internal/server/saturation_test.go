package server_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestServerIsOverloadedWhileOnlyBegunScansWait(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const scanCount = 40
		f.putRows(3000, "v")
		var scans, firstPages sync.WaitGroup
		defer scans.Wait()
		firstPages.Add(scanCount)
		isThrottled := make(chan struct{})
		for range scanCount {
			scans.Go(func() {
				waitOnce := sync.OnceFunc(func() {
					firstPages.Done()
					<-isThrottled
				})
				for _, err := range f.table.Scan(t.Context(), client.Range{}, client.ScanOptions{PageRows: 300}) {
					waitOnce()
					assert.NoError(t, err)
				}
			})
		}
		firstPages.Wait()
		time.Sleep(5 * time.Second)
		f.requireHealth("healthy")
		f.throttleLimiter(f.Servers[f.findOwner("row000")].GetScanLimiter())
		close(isThrottled)
		time.Sleep(2 * time.Second)
		for range 8 {
			time.Sleep(300 * time.Millisecond)
			f.requireHealth("overloaded")
		}
	})
}

func TestRequestDurationIncludesTheWaitInTheClient(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		connection, terms := f.connectToServer(f.findOwner("a")), rpc.Terms{Terms: admission.Terms{Timeout: time.Minute}}
		for _, waitDuration := range []time.Duration{time.Millisecond, 3 * time.Second} {
			connection.SendWithTerms(rpc.MethodGet, terms.AfterWait(waitDuration), encodeGet(f.newTarget("a")), func([]byte, error) {})
		}
		time.Sleep(time.Second)
		requestCount, seconds := f.sumRequestDurations("get")
		require.EqualValues(t, 2, requestCount)
		require.InDelta(t, rpc.MinReportedDelay.Seconds(), seconds, 0.01)
	})
}
