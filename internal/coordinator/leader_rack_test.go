package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestWritesResumeSoonAfterTheElectionThatALostRackCauses(t *testing.T) {
	const regionCount, electionDuration, maxOutage = 48, 550 * time.Millisecond, 650 * time.Millisecond
	var electionEnd atomic.Pointer[time.Time]
	// As in etcd, a call toward the lost leader fails when the election ends.
	awaitElection := func(ctx context.Context, _ string) error {
		if end := electionEnd.Load(); end != nil && time.Now().Before(*end) {
			clock.Sleep(ctx, time.Until(*end))
			return errors.New("the leader has changed")
		}
		return nil
	}
	options := memcluster.Options{ServerCount: 12, Racks: []string{"a", "b", "c"}, AwaitMetastore: awaitElection}
	runCluster(t, options, regionCount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		time.Sleep(15 * time.Second)
		var writers sync.WaitGroup
		for index := range regionCount {
			writers.Go(func() {
				for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
					callTime := time.Now()
					_, err := f.table.Mutate(t.Context(), client.NewMutation(formatKey(index*keysPerRegion)).Set(family, "q", []byte("v")))
					assert.NoError(t, err)
					assert.Less(t, time.Since(callTime), maxOutage, "region %d", index)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		electionEnd.Store(new(time.Now().Add(electionDuration)))
		f.SetLeader()
		f.Fabric.Isolate("coordinator-1")
		for number := 1; number <= options.ServerCount; number += len(options.Racks) {
			f.Fabric.Isolate(fmt.Sprint("server-", number))
		}
		time.Sleep(electionDuration)
		f.SetLeader("coordinator-2")
		writers.Wait()
	})
}
