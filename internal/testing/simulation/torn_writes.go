package simulation

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// diskReturnDelay is how long a log may take to recover before the disks that it may await return.
const diskReturnDelay = 5 * time.Second

const journalDirectory = memcluster.DataDirectory + "/log"

// listOpenSegments returns the open segments of all logs, and the servers by id.
func (c *cluster) listOpenSegments() (segments []*pb.OpenSegment, servers map[uint64]*pb.Server) {
	entries, _, err := metastore.ListEntries(c.t.Context(), c.Metastore, "log/")
	require.NoError(c.t, err)
	for _, entry := range entries {
		var state pb.LogState
		require.NoError(c.t, metastore.DecodeValue(entry, &state))
		segments = append(segments, state.OpenSegments...)
	}
	records, err := metastore.NewStore(c.Metastore).ListServers(c.t.Context())
	require.NoError(c.t, err)
	servers = map[uint64]*pb.Server{}
	for _, record := range records {
		servers[record.Id] = record
	}
	return segments, servers
}

// recordTornWrites adds the processes of a stopped server to tornProcessIDs if its journal has a new torn write.
func (c *cluster) recordTornWrites(name string) {
	if !c.Disks[name].TakeTornWrites(journalDirectory) {
		return
	}
	segments, servers := c.listOpenSegments()
	for serverID, server := range servers {
		if server.Name != name {
			continue
		}
		c.tornProcessIDs[server.ProcessId] = true
		for _, segment := range segments {
			for _, member := range segment.Replicas {
				if member.ServerId == serverID {
					c.tornProcessIDs[member.ProcessId] = true
				}
			}
		}
	}
}

// replaceDisk gives a stopped server another disk, and keeps the former one.
func (c *cluster) replaceDisk(name string, disk *memfs.FS) {
	c.Disks[name], c.formerDisks = disk, append(c.formerDisks, c.Disks[name])
}

// readDiskID returns zero if no server has claimed disk.
func (c *cluster) readDiskID(disk *memfs.FS) uint64 {
	if diskID := c.diskIDs[disk]; diskID != 0 {
		return diskID
	}
	file, err := disk.Clone().OpenFile(memcluster.DataDirectory + "/identity.json")
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	require.NoError(c.t, err)
	var identity logstore.DiskIdentity
	require.NoError(c.t, json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&identity))
	c.diskIDs[disk] = identity.ID
	return identity.ID
}

// listAwaitableDisks returns by server the replaced disks of each open segment with one original disk,
// or whose other disks are all torn or corrupt since the segment's processes began. A torn write cannot be told from a damaged
// acknowledged one, so recovery may await them.
func (s *simulation) listAwaitableDisks() map[string]*memfs.FS {
	if len(s.formerDisks) == 0 {
		return nil
	}
	disks := map[string]*memfs.FS{}
	segments, servers := s.listOpenSegments()
	for _, segment := range segments {
		replaced := map[string]*memfs.FS{}
		tornCount := 0
		for _, member := range segment.Replicas {
			switch name := servers[member.ServerId].GetName(); {
			case !s.isServer(name):
			case s.readDiskID(s.Disks[name]) != member.DiskId:
				for _, disk := range s.formerDisks { // The last one with that id is the newest.
					if s.readDiskID(disk) == member.DiskId {
						replaced[name] = disk
					}
				}
			case s.tornProcessIDs[member.ProcessId] || s.Disks[name].HasTornWrites(journalDirectory):
				tornCount++
			}
		}
		if len(replaced) == 2 || tornCount > 0 && len(replaced)+tornCount == len(segment.Replicas) {
			maps.Copy(disks, replaced)
		}
	}
	return disks
}

// waitForAwaitedDisks returns the result of listAwaitableDisks for the segments that stay open.
func (s *simulation) waitForAwaitedDisks() map[string]*memfs.FS {
	disks := s.listAwaitableDisks()
	for deadline := time.Now().Add(diskReturnDelay); len(disks) > 0 && time.Now().Before(deadline); disks = s.listAwaitableDisks() {
		time.Sleep(diskReturnDelay / 10)
	}
	return disks
}

// acceptLossOfAwaitedDisks ends that wait without the disks, so the remaining ones must have every row.
func (s *simulation) acceptLossOfAwaitedDisks() {
	err := s.retryUntil(repairTimeout, time.Second, func() error {
		names := slices.Sorted(maps.Keys(s.waitForAwaitedDisks()))
		if len(names) == 0 {
			return nil
		}
		s.load.RecordEvent("accept_data_loss", strings.Join(names, ","))
		_, err := s.client.DeclareGone(s.t.Context(), client.Declaration{Names: names, AcceptDataLoss: true})
		return err
	})
	require.NoError(s.t, err)
}

// returnAwaitedDisks ends that wait by bringing the disks back.
func (s *simulation) returnAwaitedDisks() {
	disks := s.waitForAwaitedDisks()
	for _, name := range slices.Sorted(maps.Keys(disks)) {
		s.load.RecordEvent("return_disk", name)
		require.NoError(s.t, s.KillNode(name))
		s.replaceDisk(name, disks[name].Clone())
		require.NoError(s.t, s.SpawnNode(s.t.Context(), name))
	}
}
