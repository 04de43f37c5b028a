package objectstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const emptyListing = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"

func openMockBucket(t *testing.T, handler http.HandlerFunc) *Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	bucket, err := OpenBucket(&pb.Bucket{EndpointUrl: server.URL, Region: "us-east-1", Name: "grid", AccessKeyId: "operator", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return bucket
}

func refuseRequest(response http.ResponseWriter, code string) {
	response.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func TestDamagedUploadIsRefusedAndWorthARetry(t *testing.T) {
	const content = "<content>"
	isDamaging := false
	bucket := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		received, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		if isDamaging {
			received[1] ^= 1
		}
		digest := md5.Sum(received)
		if sent := request.Header.Get("Content-MD5"); sent != "" && sent != base64.StdEncoding.EncodeToString(digest[:]) {
			refuseRequest(response, "BadDigest")
		}
	})
	digest := md5.Sum([]byte(content))
	for _, expectedCode := range []rpc.Code{rpc.CodeOK, rpc.CodeUnavailable} {
		isDamaging = expectedCode != rpc.CodeOK
		require.Equal(t, expectedCode, rpc.GetCode(bucket.PutObject(t.Context(), "a", strings.NewReader(content), int64(len(content)))))
		require.Equal(t, expectedCode, rpc.GetCode(bucket.StreamObject(t.Context(), "a", strings.NewReader(content), int64(len(content)), digest[:])))
	}
}

func TestListingMarksArchivedObjects(t *testing.T) {
	expected := map[string]bool{"STANDARD": false, "GLACIER_IR": false, "GLACIER": true, "DEEP_ARCHIVE": true, "INTELLIGENT_TIERING": false, "INTELLIGENT_TIERING.archived": true}
	bucket := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			if strings.HasSuffix(request.URL.Path, ".archived") {
				response.Header().Set("X-Amz-Archive-Status", "ARCHIVE_ACCESS")
			}
			http.ServeContent(response, request, "", time.Now(), strings.NewReader(""))
			return
		}
		fmt.Fprint(response, "<ListBucketResult>")
		for name := range expected {
			fmt.Fprintf(response, "<Contents><Key>%s</Key><StorageClass>%s</StorageClass></Contents>", name, strings.TrimSuffix(name, ".archived"))
		}
		fmt.Fprint(response, "</ListBucketResult>")
	})
	objects, err := bucket.ListObjects(t.Context(), "")
	require.NoError(t, err)
	isArchived := map[string]bool{}
	for _, object := range objects {
		isArchived[object.Name] = object.IsArchived
	}
	require.Equal(t, expected, isArchived)
}

// The dial function is replaced, so the test resolves no name and opens no socket.
func TestBucketDialsOnlyItsEndpoint(t *testing.T) {
	original, addresses := getTransport, make(chan string, 1)
	defer func() { getTransport = original }()
	getTransport = func() (*http.Transport, error) {
		return &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			addresses <- address
			return nil, errors.New("the test opens no connection")
		}}, nil
	}
	for _, host := range []string{"s3.eu-central-1.amazonaws.com", "s3.amazonaws.com", "bucket.vpce-1a.s3.eu-central-1.vpce.amazonaws.com"} {
		bucket, err := OpenBucket(&pb.Bucket{EndpointUrl: "https://" + host, Region: "us-east-1", Name: "grid", AccessKeyId: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		_, err = bucket.ListObjects(t.Context(), "")
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
		require.Equal(t, host+":443", <-addresses)
	}
}

func TestBucketFollowsNoRedirect(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another endpoint got a request") }))
	defer other.Close()
	bucket := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		http.Redirect(response, request, other.URL, http.StatusTemporaryRedirect)
	})
	_, err := bucket.ListObjects(t.Context(), "")
	require.Equal(t, rpc.CodeInvalid, rpc.GetCode(err))
}

func TestUploadInPartsIsCompleteOrAborted(t *testing.T) {
	var requests []string
	bucket := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		if number := request.URL.Query().Get("partNumber"); number != "" {
			digest := md5.Sum(body)
			assert.Equal(t, *encodeMD5(digest[:]), request.Header.Get("Content-MD5"))
			requests = append(requests, number+"="+string(body))
			return
		}
		requests = append(requests, fmt.Sprint(request.Method, strings.Count(string(body), "<Part>")))
		fmt.Fprint(response, "<Result><UploadId>1</UploadId></Result>")
	})
	require.NoError(t, bucket.putParts(t.Context(), "a", strings.NewReader("abcde"), 2))
	require.Equal(t, []string{"POST0", "1=ab", "2=cd", "3=e", "POST3"}, requests)
	requests = nil
	require.ErrorIs(t, bucket.putParts(t.Context(), "a", io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(net.ErrClosed)), 2), net.ErrClosed)
	require.Equal(t, []string{"POST0", "1=ab", "DELETE0"}, requests)
}

func TestFailureOfTheContentKeepsItsCode(t *testing.T) {
	bucket := openMockBucket(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	content := io.MultiReader(strings.NewReader("a"), iotest.ErrReader(rpc.Errorf(rpc.CodeCorrupt, "injected")))
	require.Equal(t, rpc.CodeCorrupt, rpc.GetCode(bucket.StreamObject(t.Context(), "a", content, 2, make([]byte, md5.Size))))
}
