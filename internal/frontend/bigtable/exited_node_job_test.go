package bigtable

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

// formatNodeBatch sets k1 at a timestamp. Its invalid entries make the reply longer than a flow-control window.
func formatNodeBatch(timestamp, invalidCount int) string {
	write := fmt.Sprintf(`mutations { set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: %d value: "1" } }`, timestamp)
	return formatEntry("k1", write) + strings.Repeat("entries {} ", invalidCount)
}

// runNodeJob sends batch from a caller whose packets are lost from cutDelay on, and then ends its connection. Each packet
// of the gateway takes 100 ms, so the message of a small reply is confirmed after that time, and its trailers after 200 ms.
func (f *fixture) runNodeJob(gatewayName, address, batch string, cutDelay time.Duration) {
	caller, connection := f.dialFrom("caller", address, asNodeClient)
	f.Fabric.SetLinkDelay(gatewayName, "caller", 100*time.Millisecond, 100*time.Millisecond)
	time.AfterFunc(cutDelay, func() { f.Fabric.Block("caller", gatewayName) })
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
	defer cancel()
	_, _ = caller.mutateRows(ctx, batch)
	f.Fabric.ResetConnections("caller", gatewayName)
	connection.Close()
	f.Fabric.Heal()
	f.Fabric.SetLinkDelay(gatewayName, "caller", 0, 0)
}

func TestNodeJobThatHasReadItsOutcomesBlocksOnlyItsExactRequest(t *testing.T) {
	const beforeMessage, beforeTrailers = 50 * time.Millisecond, 150 * time.Millisecond
	type job struct {
		timestamp int
		cutDelay  time.Duration
	}
	for name, scenario := range map[string]struct {
		jobs                        []job
		invalidCount, nextTimestamp int
		expectedCode                codes.Code
	}{
		"new timestamp":                     {[]job{{1000, beforeTrailers}}, 0, 2000, codes.OK},
		"same request":                      {[]job{{1000, beforeTrailers}}, 0, 1000, codes.Unknown},
		"unconfirmed message":               {[]job{{1000, beforeMessage}}, 0, 2000, codes.Unknown},
		"partly confirmed message":          {[]job{{1000, beforeTrailers}}, 5000, 2000, codes.Unknown},
		"resend of a repeated request":      {[]job{{1000, beforeTrailers}, {1000, beforeMessage}}, 0, 2000, codes.Unknown},
		"job after a confirmed Unknown":     {[]job{{1000, beforeMessage}, {2000, beforeTrailers}}, 0, 3000, codes.OK},
		"repetition of a confirmed Unknown": {[]job{{1000, beforeMessage}, {2000, beforeTrailers}}, 0, 2000, codes.Unknown},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isRestarted=", isRestarted), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					directory, copyDirectory := t.TempDir(), t.TempDir()
					_, address := f.startAdapterWithState("gateway", directory, nil)
					for index, exited := range scenario.jobs {
						f.runNodeJob("gateway", address, formatNodeBatch(exited.timestamp, scenario.invalidCount), exited.cutDelay)
						if index == 0 {
							f.deleteWrittenRow("k1")
						}
						require.Empty(t, f.readValues(t, ""))
					}
					time.Sleep(time.Second)
					if isRestarted {
						require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
						_, address = f.startAdapterWithState("restarted", copyDirectory, nil)
					}
					entryCodes, err := f.dialAdapter(address, asNodeClient).mutateRows(t.Context(), formatNodeBatch(scenario.nextTimestamp, 0))
					require.NoError(t, err)
					require.Equal(t, []int32{int32(scenario.expectedCode)}, entryCodes)
					require.Equal(t, scenario.expectedCode == codes.OK, len(f.readValues(t, "")) > 0)
				})
			})
		}
	}
}
