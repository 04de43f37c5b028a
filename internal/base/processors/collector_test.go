package processors

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

var garbage []byte

func TestSmallHeapWithHeadroomIsDueBeforeTheRuntimeCollectsIt(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer ReserveHeadroom()()
	runtime.GC()
	var before, current debug.GCStats
	debug.ReadGCStats(&before)
	for !IsCollectionDue() {
		garbage = make([]byte, 64<<10)
		debug.ReadGCStats(&current)
		require.Equal(t, before.NumGC, current.NumGC, "the runtime has collected the heap")
	}
}
