package bigtable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

// Node sends a GOAWAY while its calls go on, and Go whenever it gives up a connection. Either may then resend.
func TestGoAwayOfACallerConfirmsNoLostReply(t *testing.T) {
	for name, options := range map[string][]grpc.DialOption{"Go": nil, "Node": {asNodeClient}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, address := f.startAdapter("gateway", nil)
				first, connection := f.dialFrom("caller", address, options...)
				second, _ := f.dialFrom("client", address, options...)
				f.Fabric.Block("gateway", "caller")
				go func() { _ = first.mutateRow(t.Context(), "k1", putText) }()
				time.Sleep(50 * time.Millisecond)
				f.deleteWrittenRow("k1")
				require.NoError(t, http2.NewFramer(connection, nil).WriteGoAway(0, http2.ErrCodeNo, nil))
				time.Sleep(50 * time.Millisecond)
				connection.Close()
				requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}
