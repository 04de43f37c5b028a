package processors

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStripedCounterLosesNoCountBesideTakeCount(t *testing.T) {
	const goroutineCount, additionCount = 2 * StripeCount, 10_000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(goroutineCount))
	var counter StripedCounter
	var adders sync.WaitGroup
	var takenCount uint64
	for range goroutineCount {
		adders.Go(func() {
			for range additionCount {
				counter.AddCount(3)
			}
		})
		takenCount += counter.TakeCount()
	}
	adders.Wait()
	require.EqualValues(t, 3*goroutineCount*additionCount, takenCount+counter.TakeCount())
	require.Zero(t, counter.TakeCount())
}
