package bigtable

import (
	"context"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
)

// fetchRowCookie sends the first attempt of a MutateRow, and returns the context of the later ones.
func (s stubs) fetchRowCookie(t *testing.T, key string) context.Context {
	ctx, trailer := withCookieSupport(t.Context()), metadata.MD{}
	_, err := s.data.MutateRow(ctx, parseMessage[bigtablepb.MutateRowRequest]("table_name: %q row_key: %q %s", tableName, key, putText), grpc.Trailer(&trailer))
	requireStatus(t, codes.Unavailable, "at least 2 attempts", err)
	require.True(t, hasRetryInfo(err))
	return metadata.AppendToOutgoingContext(ctx, cookieHeader, trailer.Get(cookieHeader)[0])
}

// The handshake of k1 checks the right on a goroutine, and that of k2 is inline. A short timeout needs a goroutine too.
func TestInlineAndOtherAttemptsOfACallApplyOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"k1", "k2"} {
			ctx := f.fetchRowCookie(t, key)
			require.Empty(t, f.readValues(t, ""))
			require.NoError(t, f.mutateRow(ctx, key, putText))
			f.deleteWrittenRow(key)
			require.NoError(t, f.mutateRow(ctx, key, putText))
			shortContext, cancel := context.WithTimeout(ctx, minInlineWriteTimeout/2)
			require.NoError(t, f.mutateRow(shortContext, key, putText))
			cancel()
			require.Empty(t, f.readValues(t, ""))
		}
	})
}

func TestInlineWriteReportsUnknownBeforeItsDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, timeout := range []time.Duration{minInlineWriteTimeout, minInlineWriteTimeout + 130*time.Millisecond, 7 * time.Second} {
			ctx, cancel := context.WithTimeout(f.fetchRowCookie(t, "k1"), timeout)
			f.Fabric.Block(f.findOwner("k1"), adapterHost)
			requireStatus(t, codes.Unknown, "", f.mutateRow(ctx, "k1", putText))
			cancel()
			f.Fabric.Heal()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestReadOfOneRowReportsPositionsBeyondItsFirstPage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(t.Context(), "k7", putText))
		require.Equal(t, []string{"k2", "k5"}, f.listPositions(t, "rows_limit: 1"))
		require.Len(t, f.readValues(t, "rows_limit: 1"), 1)
	})
}
