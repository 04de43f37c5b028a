package bigtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// Applications store tokens, so this one must stay unchanged.
func TestContinuationTokenOfVersion1IsReadable(t *testing.T) {
	cursor, err := decodeToken("AawCBwFhAW34xNG6hpKZAwIBeo3F0bqGkpkDAA")
	require.NoError(t, err)
	require.Equal(t, client.ChangeCursor{ClusterID: 300, TableID: 7, Positions: []client.ChangePosition{
		{Keys: client.Range{Start: []byte("a"), End: []byte("m")}, Time: 1799421231915640, Index: 2},
		{Keys: client.Range{Start: []byte("m"), End: []byte("z")}, Time: 1799421231915661},
	}}, cursor)
}
