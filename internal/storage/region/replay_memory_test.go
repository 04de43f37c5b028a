package region

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoStateThatWritesAndStandbysReachDelaysAReplay(t *testing.T) {
	for memtableBytes := int64(0); memtableBytes <= memtablePercent; memtableBytes += 5 {
		engine := &Engine{}
		engine.memory.totalBytes = 100
		engine.memory.memtables.Store(memtableBytes)
		engine.memory.requestIDs.Store(requestIDPercent + memtablePercent - memtableBytes)
		engine.memory.standbys.Store(writeBufferPercent - memtableBytes)
		require.True(t, engine.hasReplayMemory(), "memtableBytes=%d", memtableBytes)
	}
}
