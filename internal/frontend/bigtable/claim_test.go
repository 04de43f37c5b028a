package bigtable

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

var throughBalancer = grpc.WithAuthority("balancer:3")

// dialBalancedGateway starts a gateway, and connects to it from the host hostName+"-caller".
func (f *fixture) dialBalancedGateway(hostName string) stubs {
	_, address := f.startAdapter(hostName, nil)
	caller, _ := f.dialFrom(hostName+"-caller", address, throughBalancer)
	return caller
}

// loseBalancedReply applies write to k1 through a gateway that is then cut off, and deletes the row.
func (f *fixture) loseBalancedReply(write string) {
	caller := f.dialBalancedGateway("first")
	f.Fabric.Block("first", "first-caller")
	go func() { _ = caller.mutateRow(f.t.Context(), "k1", write) }()
	time.Sleep(50 * time.Millisecond)
	f.Fabric.Isolate("first")
	f.deleteWrittenRow("k1")
}

func TestUnmarkedResendToAnotherGatewayUndoesNoLaterWrite(t *testing.T) {
	for name, changeOwner := range map[string]func(*fixture) error{
		"same owner":  func(*fixture) error { return nil },
		"long outage": func(*fixture) error { time.Sleep(3 * time.Minute); return nil },
		"move":        func(f *fixture) error { return f.native.MoveRegion(f.t.Context(), []byte("k1"), "") },
		"split":       func(f *fixture) error { return f.native.SplitRegion(f.t.Context(), []byte("k1")) },
		"merge":       func(f *fixture) error { return f.native.MergeRegion(f.t.Context(), []byte("k1")) },
		"failover":    func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.dialBalancedGateway("released").mutateRow(t.Context(), "k2", putText))
				f.deleteWrittenRow("k2")
				f.loseBalancedReply(putText)
				require.NoError(t, changeOwner(f))
				requireStatus(t, codes.Unknown, "first attempt", f.dialBalancedGateway("second").mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
				third := f.dialBalancedGateway("third")
				for _, key := range []string{"k1", "k2"} {
					require.NoError(t, third.mutateRow(t.Context(), key, putText), "a deliberate repetition")
					f.deleteWrittenRow(key)
				}
			})
		})
	}
}

func TestResendFromAnotherAddressWithShortTimeoutUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write, second := formatSetNow("1"), f.dialBalancedGateway("second")
		f.loseBalancedReply(write)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(ctx, "k1", write))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestRepetitionThatFollowsAnUnknownOutcomeAtOnceApplies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		second, third := f.dialBalancedGateway("second"), f.dialBalancedGateway("third")
		f.loseBalancedReply(putText)
		time.Sleep(20 * time.Second)
		f.Fabric.SetLinkDelay("second", f.findOwner("k1"), 10*time.Millisecond, 10*time.Millisecond)
		requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
		require.NoError(t, third.mutateRow(t.Context(), "k1", putText))
		f.deleteWrittenRow("k1")
	})
}

// abandonBalancedCall applies write to k1 through a gateway that loses the reply and abandons its claim.
func (f *fixture) abandonBalancedCall(write string) {
	caller := f.dialBalancedGateway("first")
	f.Fabric.Block("first", "first-caller")
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	require.Error(f.t, caller.mutateRow(ctx, "k1", write))
	time.Sleep(20 * time.Second)
}

func TestSuccessOfAnEqualCallKeepsTheClaimOfALostReply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		second := f.dialBalancedGateway("second")
		f.abandonBalancedCall(putText)
		require.NoError(t, second.mutateRow(t.Context(), "k1", putText), "the row shows the effect")
		f.deleteWrittenRow("k1")
		requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
	})
}

func TestAbandonedAttemptWhoseClaimFollowsItsResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
		f.Fabric.SetLinkDelay("first", f.findOwner("k1"), time.Second, time.Second)
		go func() { _ = first.mutateRow(t.Context(), "k1", putText) }()
		time.Sleep(20 * time.Millisecond)
		f.Fabric.Isolate("first-caller")
		require.NoError(t, second.mutateRow(t.Context(), "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestEqualIncrementsThroughBalancedGatewaysAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const gatewayCount, callerCount, writeCount = 3, 20, 10
		f.createAggregateFamilies()
		var callers sync.WaitGroup
		for index := range gatewayCount {
			caller := f.dialBalancedGateway(fmt.Sprint("gateway-", index))
			for range callerCount {
				callers.Go(func() {
					for range writeCount {
						assert.NoError(t, caller.mutateRow(t.Context(), "k1", formatAddToCell("sum", 0, 1)))
					}
				})
			}
		}
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
		callers.Wait()
		require.Equal(t, []int64{gatewayCount * callerCount * writeCount}, f.readIntegers())
	})
}

func TestResendAfterALostUnknownOutcomeUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		second := f.dialBalancedGateway("second")
		f.loseBalancedReply(putText)
		f.Fabric.Block("second", "second-caller")
		require.Equal(t, codes.DeadlineExceeded, sendTimedWrite(t, second, time.Second))
		resender, startTime := f.dialAdapter("second:3", throughBalancer), time.Now()
		requireStatus(t, codes.Unknown, "first attempt", resender.mutateRow(t.Context(), "k1", putText))
		require.Less(t, time.Since(startTime), time.Second, "no call waits for an abandoned claim")
		require.Empty(t, f.readValues(t, ""))
		require.NoError(t, resender.mutateRow(t.Context(), "k1", putText), "a deliberate repetition")
	})
}

func TestStoppedGatewayLeavesNoClaim(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		gateway, address := f.startAdapter("first", nil)
		require.NoError(t, f.dialAdapter(address, throughBalancer).mutateRow(t.Context(), "k1", putText))
		gateway.Close()
		f.deleteWrittenRow("k1")
		require.NoError(t, f.dialBalancedGateway("second").mutateRow(t.Context(), "k1", putText))
	})
}

func TestEqualCallsOfOneAddressThroughBalancedGatewaysAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write := formatSetNow("1")
		for _, hostName := range []string{"first", "second"} {
			_, address := f.startAdapter(hostName, nil)
			require.NoError(t, f.dialAdapter(address, throughBalancer).mutateRow(t.Context(), "k1", write))
			f.deleteWrittenRow("k1")
		}
	})
}

// dialHTTP2Proxy connects through a proxy that adds no forwarding header. The gateway receives only userAgent.
func (f *fixture) dialHTTP2Proxy(userAgent string) stubs {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	host := f.Fabric.GetHost("proxy")
	upstream := &http.Transport{Protocols: &protocols, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }}
	f.t.Cleanup(upstream.CloseIdleConnections)
	proxy := &http.Server{Protocols: &protocols, Handler: &httputil.ReverseProxy{Transport: upstream, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", adapterHost+":3"
		request.Out.Header.Set("User-Agent", userAgent)
	}}}
	f.t.Cleanup(func() { proxy.Close() })
	listener, err := host.Listen("proxy:3")
	require.NoError(f.t, err)
	go func() { _ = proxy.Serve(listener) }()
	return f.dialAdapter("proxy:3")
}

func TestResendThroughProxyWithoutForwardingHeaderUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		caller, entry := f.dialHTTP2Proxy(goUserAgent), formatEntry("k1", formatSetNow("1"))
		require.Equal(t, codes.OK, sendTimedBatch(t, caller, time.Minute, entry))
		f.deleteWrittenRow("k1")
		require.Equal(t, codes.Unknown, sendTimedBatch(t, caller, time.Minute, entry))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestResentDeletionIsNotAcknowledgedBeforeItsFirstAttemptEnds(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"open claim": time.Minute, "abandoned claim": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
				require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k2")))
				if f.findOwner("k1") == f.findOwner("k2") {
					require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k2"), ""))
				}
				entries := formatEntry("k1", deleteText) + formatEntry("k2", deleteText)
				require.NoError(t, getError(first.mutateRows(t.Context(), entries)))
				f.Fabric.Block("first", f.findOwner("k2"))
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(timeout, cancel).Stop()
				go func() { _, _ = first.mutateRows(ctx, entries) }()
				time.Sleep(30 * time.Millisecond)
				f.Fabric.Isolate("first")
				entryCodes, err := second.mutateRows(t.Context(), entries)
				require.NoError(t, err)
				require.EqualValues(t, codes.Unknown, entryCodes[1], "the first attempt can still delete a later write")
			})
		})
	}
}

func TestResendSucceedsIfItsFirstAttemptHasEnded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.abandonBalancedCall(deleteText)
		require.NoError(t, f.dialBalancedGateway("second").mutateRow(t.Context(), "k1", deleteText), "the claim was abandoned after the deletion")
	})
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write := formatSetNow("1")
		f.abandonBalancedCall(write)
		require.NoError(t, f.dialBalancedGateway("second").mutateRow(t.Context(), "k1", write), "the claim was abandoned after the write with a current timestamp")
	})
}

func TestCellOfAnotherCallAcknowledgesNoResend(t *testing.T) {
	for name, timestampOffset := range map[string]time.Duration{"equal cell": 0, "displacing cell": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 1}}}))
				first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
				require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k2")))
				if f.findOwner("k1") == f.findOwner("k2") {
					require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k2"), ""))
				}
				entries := formatEntry("k1", deleteText) + formatEntry("k2", formatSetNow("1"))
				require.NoError(t, f.mutateRow(t.Context(), "k2", formatSetAt(time.Now().Add(timestampOffset), "1")))
				first.readValues(t, "")
				f.Fabric.Block("first", f.findOwner("k2"))
				go func() { _, _ = first.mutateRows(t.Context(), entries) }()
				time.Sleep(30 * time.Millisecond)
				f.Fabric.Isolate("first")
				entryCodes, err := second.mutateRows(t.Context(), entries)
				require.NoError(t, err)
				require.EqualValues(t, codes.Unknown, entryCodes[1], "the first attempt can still undo a later deletion")
			})
		})
	}
}

func TestConsumedClaimStaysReleasedAtANewOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		second := f.dialBalancedGateway("second")
		f.loseBalancedReply(putText)
		requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
		time.Sleep(time.Second)
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
		require.NoError(t, second.mutateRow(t.Context(), "k1", putText), "a deliberate repetition")
	})
}

func TestEqualIncrementsOfALimitedClientAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const gatewayCount, callerCount, writeCount, operationsPerSecond = 2, 16, 4, 10
		f.createAggregateFamilies()
		var callers sync.WaitGroup
		for index := range gatewayCount {
			hostName := fmt.Sprint("gateway-", index)
			require.NoError(t, f.OpenClient().SetClientLimit(t.Context(), hostName, operationsPerSecond))
			caller := f.dialBalancedGateway(hostName)
			for range callerCount {
				callers.Go(func() {
					time.Sleep(time.Second) // The limit reaches the servers.
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
					defer cancel()
					for range writeCount {
						assert.NoError(t, caller.mutateRow(ctx, "k1", formatAddToCell("sum", 0, 1)))
					}
				})
			}
		}
		callers.Wait()
		require.Equal(t, []int64{gatewayCount * callerCount * writeCount}, f.readIntegers())
	})
}

func TestPythonResendWithAServerTimestampUndoesNoLaterWrite(t *testing.T) {
	entry := formatEntry("k1", "mutations "+formatSetCell("1"))
	for _, entries := range []string{entry, entry + formatEntry("k2", deleteText)} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			_, address := f.startAdapter("first", nil)
			caller, connection := f.dialFrom("caller", address, throughBalancer, asPythonClient)
			f.Fabric.Block("first", "caller")
			go func() { _, _ = caller.mutateRows(t.Context(), entries) }()
			time.Sleep(time.Second)
			connection.Close()
			f.deleteWrittenRow("k1")
			require.Equal(t, codes.Unknown, sendTimedBatch(t, f.dialAdapter(adapterHost+":3", throughBalancer, asPythonClient), time.Minute, entries))
			require.Empty(t, f.readValues(t, ""))
		})
	}
}

func TestClaimOutlastsTheRetryWindowAtANewOwner(t *testing.T) {
	for name, changeOwner := range map[string]func(*fixture) error{
		"split":    func(f *fixture) error { return f.native.SplitRegion(f.t.Context(), []byte("k10")) },
		"merge":    func(f *fixture) error { return f.native.MergeRegion(f.t.Context(), nil) },
		"failover": func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k1")))
				f.loseBalancedReply(putText)
				time.Sleep(dedup.Window + 20*time.Second)
				require.NoError(t, changeOwner(f))
				require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
				second := f.dialBalancedGateway("second")
				requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
				time.Sleep(time.Second)
				f.KillServer(f.findOwner("k1"))
				require.NoError(t, second.mutateRow(t.Context(), "k1", putText), "the log has the release of the claim in the manifest")
			})
		})
	}
}
