package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

type fixedCapacityFS struct {
	vfs.FS
	capacityBytes int64
}

func (f fixedCapacityFS) GetSpace(string) (vfs.Space, error) {
	return vfs.Space{CapacityBytes: f.capacityBytes}, nil
}

func TestLogCapFollowsMemoryDiskAndProcessors(t *testing.T) {
	for _, test := range []struct{ engineMiB, diskMiB, processorCount, expectedMiB int64 }{
		{100, 1 << 20, 32, 256}, {2000, 1 << 20, 32, 800}, {64 << 10, 1 << 20, 32, 2048}, {2000, 32 << 10, 32, 512}, {2000, 640, 32, 10},
		{2000, 1 << 20, 1, 256}, {2000, 1 << 20, 4, 512},
	} {
		config := Config{EngineBytes: test.engineMiB << 20, FS: fixedCapacityFS{capacityBytes: test.diskMiB << 20}}
		config.setLogLimits(int(test.processorCount))
		require.EqualValues(t, test.expectedMiB<<20, config.MaxLogBytes, "%+v", test)
	}
}

func TestLogCapFollowsTheRegionsUnlessDisksAreFull(t *testing.T) {
	fixture := regiontest.NewFixture(region.Config{})
	defer fixture.Close()
	s := &Server{config: Config{MaxLogBytes: largeLogBytes}, engine: fixture.Engine}
	require.EqualValues(t, smallLogBytes, s.getMaxLogBytes())
	for range 300 {
		_, err := fixture.CreateRegion(row.Range{}, &pb.Schema{})
		require.NoError(t, err)
	}
	require.EqualValues(t, 300<<20, s.getMaxLogBytes())
	s.engine.SetSpaceError(errors.New("the disk is full"))
	require.EqualValues(t, smallLogBytes, s.getMaxLogBytes())
}
