package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	keyspace = "bench"
	// prefixBytes is the length of "<meter id>#". The rest of a row key is the clustering key.
	prefixBytes = 11
	// scanConcurrency bounds the partition reads in flight per scan.
	scanConcurrency = 8
	// writeConcurrency bounds the rows in flight per Write.
	writeConcurrency = 8
	retryInterval    = 5 * time.Millisecond
	// bulkSpeculationDelay applies to writes and to the partition reads of a scan.
	bulkSpeculationDelay = 20 * time.Millisecond
	// maxInFlightCount bounds the requests of one requestClass per generator.
	maxInFlightCount = 256
)

// store implements driver.Store and driver.Ingester.
type store struct {
	workload                    *workload.Workload
	qualifiers                  [][]byte
	rowReads, scanReads, writes *requestClass
	// getSessions connects all sessions on its first call, which is in the preload.
	getSessions     func() ([]*gocql.Session, error)
	openClientCount atomic.Int64
	lastTimestamp   atomic.Int64
	// statements maps a statementKey to its CQL text.
	statements sync.Map
}

func newStore(w *workload.Workload, sessionCount int, readSpeculationDelay time.Duration) *store {
	s := &store{workload: w, qualifiers: dataset.New(w).Qualifiers}
	attemptCount := replicationFactor - 1
	if readSpeculationDelay == 0 {
		attemptCount = 0
	}
	s.rowReads = newRequestClass(attemptCount, readSpeculationDelay)
	s.scanReads, s.writes = newRequestClass(attemptCount, bulkSpeculationDelay), newRequestClass(attemptCount, bulkSpeculationDelay)
	s.getSessions = sync.OnceValues(func() ([]*gocql.Session, error) {
		sessions := make([]*gocql.Session, sessionCount)
		var group errgroup.Group
		group.SetLimit(4)
		for index := range sessions {
			group.Go(func() (err error) {
				sessions[index], err = openSession(w.Cluster.Servers, keyspace)
				return err
			})
		}
		return sessions, group.Wait()
	})
	return s
}

func openSession(nodeCount int, keyspace string) (*gocql.Session, error) {
	config := gocql.NewCluster()
	for index := range nodeCount {
		config.Hosts = append(config.Hosts, formatAddress(index))
	}
	config.Keyspace = keyspace
	config.Consistency = gocql.Quorum
	config.ProtoVersion = 4 // Version 5 adds checksummed segments.
	config.NumConns = 1
	config.PageSize = 0 // A partition is one page.
	config.WriteCoalesceWaitTime = 0
	config.DefaultIdempotence = true
	config.ReconnectInterval = 5 * time.Second
	config.RetryPolicy = &gocql.SimpleRetryPolicy{NumRetries: replicationFactor - 1}
	config.Metadata.CacheMode = gocql.KeyspaceOnly
	tracker := &silenceTracker{states: map[netip.Addr]hostState{}}
	config.QueryObserver = tracker
	config.PoolConfig.HostSelectionPolicy = avoidingPolicy{gocql.ShuffledTokenAwareHostPolicy(gocql.RoundRobinHostPolicy()), tracker}
	session, err := config.CreateSession()
	if err == nil && keyspace != "" {
		// gocql passes the initial replica map only to its own policy types.
		config.PoolConfig.HostSelectionPolicy.KeyspaceChanged(gocql.KeyspaceUpdateEvent{Keyspace: keyspace})
	}
	return session, err
}

func (s *store) OpenClient(string) (driver.Client, error) {
	sessions, err := s.getSessions()
	if err != nil {
		return nil, err
	}
	return &client{s, sessions[int(s.openClientCount.Add(1))%len(sessions)]}, nil
}

func (s *store) GetCoordinatorRequestCount() int64 { return 0 }

// allocateTimestamp returns strictly increasing microseconds. All executions of
// a write share one timestamp, so that a late one cannot replace a newer write.
func (s *store) allocateTimestamp() int64 {
	for {
		previous := s.lastTimestamp.Load()
		if next := max(previous+1, time.Now().UnixMicro()); s.lastTimestamp.CompareAndSwap(previous, next) {
			return next
		}
	}
}

// statementKey is a format with one %s for the column list, and that list.
type statementKey struct{ format, columnList string }

func (s *store) getStatement(format string, columns [][]byte) string {
	key := statementKey{format, string(bytes.Join(columns, []byte(",")))}
	if statement, isCached := s.statements.Load(key); isCached {
		return statement.(string)
	}
	statement := strings.Replace(fmt.Sprintf(format, key.columnList), "...", strings.Repeat(",?", len(columns)), 1)
	s.statements.Store(key, statement)
	return statement
}

// splitKey copies the clustering key, because a speculative execution may outlive its call.
func splitKey(key []byte) (meter int, clusteringKey []byte) {
	meter, isValid := dataset.ParseMeter(key)
	if !isValid {
		panic(fmt.Sprintf("key=%q, expected the prefix <meter id>#", key))
	}
	return meter, bytes.Clone(key[prefixBytes:])
}

func encodeRoutingKey(meter int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(meter)) }

// client implements driver.Client and driver.UnsyncedWriter.
type client struct {
	*store
	session *gocql.Session
}

func (c *client) MultiGet(context.Context, [][]byte, [][]byte, driver.RowVisitor) error {
	return errors.ErrUnsupported
}

func (c *client) Echo(context.Context, []byte, int, int) error { return errors.ErrUnsupported }
func (c *client) GetReroutes() driver.Reroutes                 { return driver.Reroutes{} }

// Close leaves the session open for the clients of the next phase.
func (c *client) Close() error { return nil }
