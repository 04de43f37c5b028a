package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestCallOpensABoundedNumberOfStandbyFiles(t *testing.T) {
	var limit openingLimit
	manifest := &pb.Manifest{Files: make([]*pb.FileReference, maxOpenedFileCount/2)}
	first := &pb.StandbyUpdate{Route: &pb.Route{}, Manifest: manifest}
	require.True(t, limit.admitUpdate(first))
	require.True(t, limit.admitUpdate(first))
	require.False(t, limit.admitUpdate(first))
	require.True(t, limit.admitUpdate(&pb.StandbyUpdate{Manifest: manifest}), "an existing standby expires without updates")
}
