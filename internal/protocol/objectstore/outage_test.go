package objectstore

import (
	"context"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// endlessReader yields zeros.
type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestStalledConnectionFails(t *testing.T) {
	released := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_ = http.NewResponseController(response).Flush()
		}
		<-released
	}))
	defer server.Close()
	defer close(released)
	transport := newTransport(200 * time.Millisecond)
	transport.Proxy = nil
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for method, body := range map[string]io.Reader{http.MethodPut: endlessReader{}, http.MethodGet: nil} {
		request, err := http.NewRequestWithContext(ctx, method, server.URL, body)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, response.Body.Close())
		}
		require.Error(t, err, method)
		require.NoError(t, ctx.Err(), method)
	}
}

func TestMissingHostIsTransientOnceFound(t *testing.T) {
	bucket := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, emptyListing) })
	require.Equal(t, rpc.CodeInvalid, rpc.GetCode(bucket.translateError("write", "a", &net.DNSError{IsNotFound: true})))
	_, err := bucket.ListObjects(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(bucket.translateError("write", "a", &net.DNSError{IsNotFound: true})))
}

func TestFullDirectoryIsWorthARetryButAWrongPathIsNot(t *testing.T) {
	directory := Directory(t.TempDir())
	full := iotest.ErrReader(&fs.PathError{Op: "write", Path: "a", Err: syscall.ENOSPC})
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(directory.PutObject(t.Context(), "a", full, 1)))
	require.NoError(t, directory.PutObject(t.Context(), "a", strings.NewReader("v"), 1))
	require.Equal(t, rpc.CodeInternal, rpc.GetCode(directory.PutObject(t.Context(), "a/b", strings.NewReader("v"), 1)))
}

func TestProxyTimeoutIsTransient(t *testing.T) {
	for status, expected := range map[int]rpc.Code{408: rpc.CodeUnavailable, 499: rpc.CodeUnavailable, 403: rpc.CodeInvalid} {
		bucket := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "<html></html>", status)
		})
		require.Equal(t, expected, rpc.GetCode(bucket.PutObject(t.Context(), "a", strings.NewReader("v"), 1)), status)
	}
}

func TestConcurrentRequestConflictIsTransient(t *testing.T) {
	for code, expected := range map[string]rpc.Code{
		"OperationAborted": rpc.CodeUnavailable, "ConditionalRequestConflict": rpc.CodeUnavailable, "InvalidBucketState": rpc.CodeInvalid,
	} {
		bucket := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "<Error><Code>"+code+"</Code></Error>", http.StatusConflict)
		})
		require.Equal(t, expected, rpc.GetCode(bucket.PutObject(t.Context(), "a", strings.NewReader("v"), 1)), code)
	}
}
