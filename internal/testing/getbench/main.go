// Command getbench compares the server CPU of a cached get with that of an echo.
// It starts a local cluster and saturates one server from many connections, each
// with one request in flight.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

const (
	tableName, family = "readings", "m"
	serverCount       = 3
	regionCount       = 133 * serverCount
	rowsPerRegion     = 500
	qualifiers        = "abcdefgh"
	// echoReplyBytes is about the size of a row in a reply.
	echoReplyBytes = 130
	roundCount     = 3
)

type options struct {
	cluster         localcluster.Options
	connectionCount int
	serverProcs     string
	duration        time.Duration
}

func main() {
	o := options{cluster: localcluster.Options{ServerCount: serverCount}}
	flag.StringVar(&o.cluster.Executable, "executable", "bin/regiondb", "the regiondb binary")
	flag.BoolVar(&o.cluster.TLS, "tls", false, "use TLS")
	flag.IntVar(&o.connectionCount, "connections", 4000, "connections to the server")
	flag.StringVar(&o.serverProcs, "procs", "1", "GOMAXPROCS of the nodes")
	flag.DurationVar(&o.duration, "duration", 2*time.Second, "duration of each measurement")
	flag.Parse()
	if err := runBenchmark(context.Background(), o); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, o options) (err error) {
	o.cluster.Directory, err = os.MkdirTemp("", "getbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(o.cluster.Directory)
	if err := os.Setenv("GOMAXPROCS", o.serverProcs); err != nil {
		return err
	}
	cluster, err := localcluster.StartCluster(ctx, o.cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.KillAll()) }()
	credentials, err := security.Load(cluster.GetCertificateDirectory())
	if err != nil {
		return err
	}
	tables := make([]*client.Table, o.connectionCount)
	var serverName string
	var keys [][]byte
	for index := range tables {
		opened, err := client.Open(client.Config{Seeds: cluster.GetSeeds(), TLS: credentials.NewDialConfig()})
		if err != nil {
			return err
		}
		tables[index] = opened.Table(tableName).WithRowReuse()
		if index == 0 {
			serverName, keys, err = loadTable(ctx, opened)
			if err != nil {
				return err
			}
		}
	}

	for round := range 1 + roundCount { // the first round connects and fills the cache
		for _, name := range []string{"echo", "get"} {
			before, beforeErr := cluster.GetUsage(serverName)
			start := time.Now()
			requestCount, err := sendRequests(ctx, tables, keys, name == "echo", o.duration)
			after, afterErr := cluster.GetUsage(serverName)
			if err := errors.Join(beforeErr, err, afterErr); err != nil {
				return err
			}
			if seconds, cpuSeconds := time.Since(start).Seconds(), after.CPUSeconds-before.CPUSeconds; round > 0 {
				fmt.Printf("%4s: %.0f/s, %.2f cores, %.1f µs each\n", name, requestCount/seconds, cpuSeconds/seconds, 1e6*cpuSeconds/requestCount)
			}
		}
	}
	return nil
}

func formatKey(regionIndex, rowIndex int) []byte {
	return fmt.Appendf(nil, "meter-%06d#%08d", regionIndex, rowIndex)
}

func getValue(key []byte) []byte { return key[len(key)-8:] }

// loadTable writes and flushes the rows of one server, and returns their keys.
func loadTable(ctx context.Context, administrator *client.Client) (serverName string, keys [][]byte, err error) {
	spec := client.TableSpec{Name: tableName, Families: []client.Family{{Name: family, MaxVersions: 1}}}
	for regionIndex := 1; regionIndex < regionCount; regionIndex++ {
		spec.SplitKeys = append(spec.SplitKeys, formatKey(regionIndex, 0))
	}
	if err := errors.Join(administrator.SetSettings(ctx, client.Settings{BalancerPaused: true}), administrator.CreateTable(ctx, spec)); err != nil {
		return "", nil, err
	}
	table := administrator.Table(tableName)
	var mutations []*client.Mutation
	for regionIndex := range regionCount {
		_, explanation, err := table.ExplainGet(ctx, formatKey(regionIndex, 0), nil)
		if err != nil {
			return "", nil, err
		}
		if regionIndex == 0 {
			serverName = explanation.Server
		}
		for rowIndex := 0; rowIndex < rowsPerRegion && explanation.Server == serverName; rowIndex++ {
			key := formatKey(regionIndex, rowIndex)
			mutation := client.NewMutation(key)
			for _, qualifier := range qualifiers {
				mutation.Set(family, string(qualifier), getValue(key))
			}
			keys, mutations = append(keys, key), append(mutations, mutation)
		}
	}
	for batch := range slices.Chunk(mutations, clientrpc.MaxBatchSize) {
		if _, err := table.MutateBatch(ctx, batch); err != nil {
			return "", nil, err
		}
	}
	return serverName, keys, table.Flush(ctx)
}

// sendRequests runs one closed loop on each of tables.
func sendRequests(ctx context.Context, tables []*client.Table, keys [][]byte, isEcho bool, duration time.Duration) (requestCount float64, err error) {
	var completedCount atomic.Int64
	var loops errgroup.Group
	deadline := time.Now().Add(duration)
	for _, table := range tables {
		loops.Go(func() (err error) {
			var buffer client.Buffer
			for ; err == nil && time.Now().Before(deadline); completedCount.Add(1) {
				if key := keys[rand.IntN(len(keys))]; isEcho {
					err = extension.Echo(table, ctx, key, len(key), echoReplyBytes, &buffer)
				} else {
					err = checkGet(ctx, table, key, &buffer)
				}
			}
			return err
		})
	}
	err = loops.Wait()
	return float64(completedCount.Load()), err
}

func checkGet(ctx context.Context, table *client.Table, key []byte, buffer *client.Buffer) error {
	stored, err := table.GetInto(ctx, key, nil, buffer)
	if err == nil && (!bytes.Equal(stored.Key, key) || !bytes.Equal(stored.GetValue(family, qualifiers[:1]), getValue(key))) {
		return fmt.Errorf("get of key %q returned %v", key, stored)
	}
	return err
}
