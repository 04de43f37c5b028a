package server

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
)

func TestPanicFailsOnlyItsReadWithAnErrorThatIsNotRetried(t *testing.T) {
	s := &Server{logger: slog.New(slog.DiscardHandler), config: Config{Record: &pb.Server{Name: "server-1"}}}
	outcomes, _ := s.readSmallEntries(caller{account: &usage.Account{}}, [][]byte{{1}, {}}, func(_ *reader, reply, payload []byte) ([]byte, error) {
		return append(reply, payload[0]), nil
	})
	for index, expectedCode := range []rpc.Code{rpc.CodeOK, rpc.CodeInvalid} {
		entries, err := clientrpc.DecodeBatch(nil, outcomes[index])
		require.NoError(t, err)
		_, err = clientrpc.DecodeOutcome(entries[0])
		require.Equal(t, expectedCode, rpc.GetCode(err), "error: %v", err)
	}
}
