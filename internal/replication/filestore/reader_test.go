package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemoteReadDoesNotWaitForLateHolders(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		file := c.addRegion(1, 2, 3).flushFile(1000, nil)
		reader := c.nodes[4].store.OpenFile(file)
		defer reader.Close()
		for index, serverID := range file.ReplicaServerIds[:2] {
			c.fabric.Block(formatHost(serverID), formatHost(4))
			startTime := time.Now()
			require.NoError(t, c.readRange(reader, file, 100, 500))
			require.Less(t, time.Since(startTime), time.Duration(index+2)*minHedgeDelay)
		}
	})
}

func TestLateHolderIsReadAfterADamagedCopyHasAnswered(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		file := c.addRegion(1, 2, 3).flushFile(1000, nil)
		reader := c.nodes[4].store.OpenFile(file)
		defer reader.Close()
		c.fabric.SetLinkDelay(formatHost(file.ReplicaServerIds[0]), formatHost(4), 4*minHedgeDelay, 4*minHedgeDelay)
		for _, serverID := range file.ReplicaServerIds[1:] {
			c.corruptCopy(serverID, file, 200)
		}
		require.NoError(t, c.readRange(reader, file, 100, 500))
	})
}
