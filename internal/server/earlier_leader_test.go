package server_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestServerAcceptsItsDisksForAnEarlierLeaderUnlessThreeLackOnlyTheirDataDisks(t *testing.T) {
	for _, test := range []struct {
		journalDirectory string
		changedCount     int
		isAccepted       bool
	}{{"/journal", 2, true}, {"/journal", 3, false}, {"/new-journal", 3, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			dataDirectory, journalDirectory := "/data", "/journal"
			configure := func(config *server.Config) {
				config.DataDirectory, config.JournalDirectory = dataDirectory, journalDirectory
			}
			runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
				f.SetLeader() // The test sends that leader's requests.
				time.Sleep(time.Second)
				dataDirectory, journalDirectory = "/new-data", test.journalDirectory
				for _, name := range slices.Sorted(maps.Keys(f.Servers))[:test.changedCount] {
					f.KillServer(name)
					require.NoError(t, f.Disks[name].CreateDirectory("/new-data/files"))
					f.StartServer(name)
				}
				time.Sleep(time.Second)
				getRecord := func() *pb.Server {
					records := f.Servers["server-1"].GetCatalog().ListServers()
					return records[slices.IndexFunc(records, func(record *pb.Server) bool { return record.Name == "server-1" })]
				}
				require.True(t, getRecord().IsProvisional())
				pool := rpc.NewPool(f.Fabric.GetHost("coordinator-1"))
				defer pool.Close()
				report, err := noderpc.GetServerReport.Call(t.Context(), pool.GetClient(getRecord().PeerAddress), &pb.ServerReportRequest{})
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.Equal(t, test.isAccepted, !getRecord().IsProvisional())
				require.Equal(t, !test.isAccepted, strings.Contains(report.Impairment, "its data disk is new"), "impairment: %s", report.Impairment)
			})
		})
	}
}
