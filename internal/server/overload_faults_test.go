package server_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestBatchesInAStalledLogBlockNoMultiGet(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(2, "v")
		owner := f.findOwner("row000")
		for name := range f.Servers {
			if name != owner && len(f.Servers) > 2 {
				f.KillServer(name)
			}
		}
		var batches sync.WaitGroup
		defer batches.Wait()
		value := string(make([]byte, 200_000))
		for index := range 8 {
			batches.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				_, err := f.table.MutateBatch(ctx, []*client.Mutation{newPut(fmt.Sprint("a", index), value), newPut(fmt.Sprint("b", index), value)})
				assert.Error(t, err)
			})
		}
		for range 20 {
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			rows, err := f.table.MultiGet(ctx, [][]byte{[]byte("row000"), []byte("row001")}, nil)
			cancel()
			require.NoError(t, err)
			require.Len(t, rows, 2)
		}
	})
}

func TestFailoverRefusesNoCallThatWaitsForAWindow(t *testing.T) {
	for name, failServer := range map[string]func(*fixture, string){"crash": (*fixture).KillServer, "silence": func(f *fixture, name string) { f.Fabric.Isolate(name) }} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4}, func(t *testing.T, f *fixture) {
				f.putRows(300, "v")
				owner := f.findOwner("row000")
				for _, limiter := range []interface {
					TryAcquire() bool
					Release()
				}{f.Servers[owner].GetBatchLimiter(), f.Servers[owner].GetScanLimiter()} {
					for limiter.TryAcquire() {
						time.AfterFunc(time.Second, limiter.Release)
					}
				}
				var calls sync.WaitGroup
				const callCount = 600
				for index := range callCount {
					if index == callCount/2 {
						failServer(f, owner)
					}
					calls.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
						defer cancel()
						increment := client.NewMutation([]byte("x")).Append(family, qualifier, []byte("1"))
						_, mutateErr := f.table.Mutate(ctx, increment)
						_, batchErr := f.table.MutateBatch(ctx, []*client.Mutation{increment, increment})
						rowCount, countErr := f.table.Count(ctx, client.Range{End: []byte("x")})
						assert.NoError(t, errors.Join(mutateErr, batchErr, countErr))
						assert.EqualValues(t, 300, rowCount)
					})
					time.Sleep(3400 * time.Microsecond)
				}
				calls.Wait()
				require.Len(t, f.getValue("x"), 3*callCount)
			})
		})
	}
}

// The silent server answers no batch before its deadline, and keeps its regions. Batches take their turns in the order of the server ids.
func TestBatchThatWaitsForASilentServerKeepsNoTurnOfAnOverloadedOne(t *testing.T) {
	for _, keys := range [][2]string{{"a", "z"}, {"z", "a"}} {
		overloadedKey, silentKey := keys[0], keys[1]
		t.Run(overloadedKey, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.splitBetweenServers("m")
				f.getValue("a")
				f.throttleLimiter(f.Servers[f.findOwner(overloadedKey)].GetBatchLimiter())
				for limiter := f.Servers[f.findOwner(silentKey)].GetBatchLimiter(); limiter.TryAcquire(); {
					defer limiter.Release()
				}
				var batches sync.WaitGroup
				var successCount atomic.Int64
				const slotCount = overloadSeconds * int(time.Second/slotInterval)
				for index := range 3 * slotCount {
					secondKey := overloadedKey
					if index%10 == 0 {
						secondKey = silentKey
					}
					mutations := []*client.Mutation{newPut(overloadedKey+"1", "1"), newPut(overloadedKey+"2", "2"), newPut(secondKey+"3", "3"), newPut(secondKey+"4", "4")}
					batches.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
						defer cancel()
						if _, err := f.table.MutateBatch(ctx, mutations); err == nil {
							successCount.Add(1)
						}
					})
					time.Sleep(slotInterval / 3)
				}
				batches.Wait()
				require.Greater(t, int(successCount.Load()), slotCount*8/10)
			})
		})
	}
}
