package objectstore

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const maintenancePage = "<html><body><p>Try again later.</p></body></html>"

func openBucketWithReply(t *testing.T, status int, body string) *Bucket {
	return openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(status)
		_, _ = io.WriteString(response, body)
	})
}

func TestOnlyAListingMeansThatADirectoryIsEmpty(t *testing.T) {
	for body, expectedCode := range map[string]rpc.Code{"": rpc.CodeUnavailable, maintenancePage: rpc.CodeUnavailable, emptyListing: rpc.CodeOK} {
		bucket := openBucketWithReply(t, http.StatusOK, body)
		_, err := bucket.ListObjects(t.Context(), "changes/")
		require.Equal(t, expectedCode, rpc.GetCode(err), "body %q: %v", body, err)
		_, err = bucket.ListNoncurrentVersions(t.Context(), "changes/")
		require.Equal(t, expectedCode, rpc.GetCode(err), "body %q: %v", body, err)
	}
}

func TestOnlyTheStorageCanSayThatAnObjectIsAbsent(t *testing.T) {
	for body, expectedCode := range map[string]rpc.Code{"": rpc.CodeInvalid, maintenancePage: rpc.CodeInvalid, "<Error><Code>NoSuchKey</Code></Error>": rpc.CodeNotFound} {
		_, err := openBucketWithReply(t, http.StatusNotFound, body).OpenObject(t.Context(), "a")
		require.Equal(t, expectedCode, rpc.GetCode(err), "body %q: %v", body, err)
	}
}

func TestVersionIsNoncurrentOnlyIfTheListingSaysSo(t *testing.T) {
	listVersions := func(elements string) ([]Version, error) {
		body := "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><Key>files/a</Key>" + elements + "</Version></ListVersionsResult>"
		return openBucketWithReply(t, http.StatusOK, body).ListNoncurrentVersions(t.Context(), "files/")
	}
	for _, elements := range []string{"<VersionId>1</VersionId>", "<IsLatest>false</IsLatest>"} {
		_, err := listVersions(elements)
		require.ErrorContains(t, err, "lacks IsLatest or VersionId")
	}
	for isLatest, expectedCount := range map[string]int{"true": 0, "false": 1} {
		versions, err := listVersions("<VersionId>1</VersionId><IsLatest>" + isLatest + "</IsLatest>")
		require.NoError(t, err)
		require.Len(t, versions, expectedCount)
	}
}

func TestSignatureOmitsAcceptEncoding(t *testing.T) {
	requestCount := 0
	bucket := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		requestCount++
		assert.Contains(t, request.Header.Get("Authorization"), "SignedHeaders=")
		assert.NotContains(t, request.Header.Get("Authorization"), "accept-encoding")
		assert.NotContains(t, request.Header.Get("Accept-Encoding"), "gzip")
		_, _ = io.WriteString(response, emptyListing)
	})
	require.NoError(t, bucket.PutObject(t.Context(), "a", strings.NewReader("a"), 1))
	_, err := bucket.ListObjects(t.Context(), "")
	require.NoError(t, err)
	object, err := bucket.OpenObject(t.Context(), "a")
	require.NoError(t, err)
	require.NoError(t, object.Close())
	require.NoError(t, bucket.DeleteObject(t.Context(), "a"))
	require.Equal(t, 4, requestCount)
}
