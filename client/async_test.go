package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// awaitRow returns what start passes to its callback.
func awaitRow(start func(onDone func(Row, error))) (result Row, err error) {
	done := make(chan struct{})
	start(func(actual Row, actualErr error) {
		result, err = actual.Clone(), actualErr
		close(done)
	})
	<-done
	return result, err
}

func awaitGet(ctx context.Context, table *Table, key string) (Row, error) {
	return awaitRow(func(onDone func(Row, error)) { table.StartGet(ctx, []byte(key), nil, onDone) })
}

func awaitAppend(ctx context.Context, table *Table, key string) error {
	done := make(chan error)
	table.StartMutate(ctx, NewMutation([]byte(key)).Append("f", "q", []byte("+")), func(_ Result, err error) { done <- err })
	return <-done
}

func TestCallbackRequestsSurviveFaults(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster, rpc.Method){
		"none": func(*fakeCluster, rpc.Method) {},
		"move": func(cluster *fakeCluster, _ rpc.Method) {
			cluster.assignRange("", "", 3, pb.RouteCause_ROUTE_CAUSE_MOVE)
		},
		"lost reply": func(cluster *fakeCluster, method rpc.Method) { cluster.dropNextReply(method, func() {}) },
		"reply at the silence timeout": func(cluster *fakeCluster, _ rpc.Method) {
			cluster.fabric.SetDelay(silenceTimeout/2, silenceTimeout/2)
		},
		"slow reply": func(cluster *fakeCluster, _ rpc.Method) { cluster.fabric.SetDelay(silenceTimeout, silenceTimeout) },
		"kill": func(cluster *fakeCluster, _ rpc.Method) {
			cluster.fabric.CrashHost("server-1")
			go cluster.recoverServer(1)
		},
		"pause": func(cluster *fakeCluster, _ rpc.Method) {
			cluster.fabric.Isolate("server-1")
			go cluster.recoverServer(1)
		},
	} {
		for _, method := range []rpc.Method{rpc.MethodGet, rpc.MethodMutate} {
			t.Run(fmt.Sprint(name, " of method ", method), func(t *testing.T) {
				runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
					require.NoError(t, awaitAppend(t.Context(), table, "a"))
					injectFault(cluster, method)
					expected := "+"
					if method == rpc.MethodMutate {
						require.NoError(t, awaitAppend(t.Context(), table, "a"))
						expected = "++"
					}
					for range 2 { // The second request reuses the state of the first.
						actual, err := awaitGet(t.Context(), table, "a")
						require.NoError(t, err)
						require.Equal(t, expected, string(actual.GetValue("f", "q")))
					}
					time.Sleep(time.Minute)
				})
			})
		}
	}
}

func TestCallbackReceivesErrors(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		_, err := awaitGet(t.Context(), table, "")
		require.ErrorIs(t, err, ErrInvalid)
		_, err = awaitGet(t.Context(), table.client.Table("missing"), "a")
		require.ErrorIs(t, err, ErrTableNotFound)
		require.NoError(t, awaitAppend(t.Context(), table, "a"))

		cluster.fabric.Isolate("client")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = awaitAppend(ctx, table, "a")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		err = awaitAppend(ctx, table, "a")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, ErrOutcomeUnknown, "the request was never sent")

		time.AfterFunc(time.Millisecond, func() { _ = table.client.Close() })
		_, err = awaitGet(t.Context(), table, "a")
		require.ErrorIs(t, err, ErrClosed)
	})
}

func TestStartGetFirstCrossesEmptyRegions(t *testing.T) {
	runWithCluster(t, []string{"b", "c", "e"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("c1", "c2")
		for _, test := range []struct {
			start, end  string
			reverse     bool
			expectedKey string
		}{
			{"", "", false, "c1"}, {"", "", true, "c2"}, {"c", "d", false, "c1"}, {"c", "c2", true, "c1"},
			{"d", "", false, ""}, {"", "c", true, ""}, {"d", "c", false, ""},
		} {
			actual, err := awaitRow(func(onDone func(Row, error)) {
				table.StartGetFirst(t.Context(), Range{Start: []byte(test.start), End: []byte(test.end)}, test.reverse, nil, onDone)
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedKey, string(actual.Key), "%+v", test)
		}
	})
}

func TestReroutedCallbackReadKeepsItsTimeout(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		const timeout = 3 * time.Second
		table := cluster.openTable("client", Config{Timeout: timeout})
		require.NoError(t, awaitAppend(t.Context(), table, "a"))
		cluster.fabric.Isolate("server-1")
		cluster.fabric.Isolate("server-2") // the successor
		go cluster.recoverServer(1)
		start := time.Now()
		_, err := awaitGet(t.Context(), table, "a")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, timeout, time.Since(start), float64(silenceTimeout))
		require.NotZero(t, table.client.GetCounters().RetryCount)
	})
}
