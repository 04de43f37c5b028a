package objectstore

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An object of up to maxSinglePutBytes is streamed in one request, which needs no
	// buffer and leaves no incomplete multipart upload behind.
	maxSinglePutBytes = 5 << 30
	statConcurrency   = 32
	// stallTimeout equals the transport's timeout for a response's header.
	stallTimeout = time.Minute
)

// getTransport lets all buckets of a process share their idle connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return newTransport(stallTimeout) })

// newTransport returns a transport whose connections fail once they have moved no byte for timeout.
func newTransport(timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.IdleConnTimeout = timeout / 2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection, timeout}, nil
	}
	return transport, nil
}

// timedConnection extends both deadlines with each call, because a read is pending throughout an upload.
type timedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Only a closed connection refuses it.
	return c.Conn.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(buffer)
}

// Bucket is a Store in S3-compatible storage. It sends each request once.
type Bucket struct {
	location    *pb.Bucket
	credentials *credentials.Credentials
	client      *minio.Client
	// A missing host name or credential is a wrong setting until it has been found once, and then an outage.
	hasResolvedHost, hasFoundCredentials atomic.Bool
}

// ReopenBucket is OpenBucket for the result of GetLocation in a process that has reached the storage.
func ReopenBucket(location *pb.Bucket) (*Bucket, error) {
	b, err := OpenBucket(location)
	if err == nil {
		b.hasResolvedHost.Store(true)
	}
	return b, err
}

// OpenBucket performs no I/O. If location has no access key, the credentials are those of
// the AWS profile, which is read again when they expire.
func OpenBucket(location *pb.Bucket) (*Bucket, error) {
	endpoint, err := url.Parse(location.EndpointUrl)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		// The message omits the URL, which may hold a password.
		return nil, rpc.Errorf(rpc.CodeInvalid, "the S3 endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	b := &Bucket{location: location, credentials: credentials.NewStaticV4(location.AccessKeyId, location.SecretAccessKey, location.SessionToken)}
	if location.AccessKeyId == "" {
		b.credentials = credentials.NewFileAWSCredentials("", "")
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: b.credentials, Secure: endpoint.Scheme == "https", Region: location.Region, Transport: transport, MaxRetries: 1,
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "S3 endpoint: %w", err)
	}
	return b, nil
}

// GetLocation returns what another process needs to open the same store now.
func (b *Bucket) GetLocation() (*pb.Bucket, error) {
	keys, err := b.credentials.GetWithContext(nil)
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("no access key or no secret key")
	}
	if err != nil && b.hasFoundCredentials.Load() {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "refresh the S3 credentials of the AWS profile: %w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "S3 credentials must be in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in an AWS profile: %w", err)
	}
	b.hasFoundCredentials.Store(true)
	location := proto.CloneOf(b.location)
	location.AccessKeyId, location.SecretAccessKey, location.SessionToken = keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken
	return location, nil
}

func (b *Bucket) String() string { return "s3://" + b.location.Name + "/" + b.location.Prefix }

func (b *Bucket) translateError(action, name string, err error) error {
	// An error with a code is that of an object's content.
	if _, hasCode := errors.AsType[*rpc.Error](err); err == nil || hasCode {
		return err
	}
	code, response := rpc.CodeUnavailable, minio.ToErrorResponse(err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	lookup, _ := errors.AsType[*net.DNSError](err)
	switch {
	case response.StatusCode == http.StatusNotFound:
		code = rpc.CodeNotFound
	case transientStatuses[response.StatusCode], transientCodes[response.Code]:
	case response.StatusCode >= http.StatusMultipleChoices && response.StatusCode < http.StatusInternalServerError,
		isUntrusted, lookup != nil && lookup.IsNotFound && !b.hasResolvedHost.Load():
		code = rpc.CodeInvalid
	}
	return rpc.Errorf(code, "%s %v%s at %s: %w", action, b, name, b.location.EndpointUrl, err)
}

// transientCodes are the refusals that a new request, with current credentials, can overcome.
var transientCodes = map[string]bool{
	"RequestTimeout": true, "IncompleteBody": true, "ExpiredToken": true, "TokenRefreshRequired": true,
	"BadDigest": true, "XAmzContentSHA256Mismatch": true, "OperationAborted": true, "ConditionalRequestConflict": true,
}

// statusClientClosedRequest is a proxy's status for a broken connection.
const statusClientClosedRequest = 499

// transientStatuses are transient with any body, because a proxy sends no S3 error code.
var transientStatuses = map[int]bool{http.StatusRequestTimeout: true, http.StatusTooManyRequests: true, statusClientClosedRequest: true}

// PutObject implements Store. It holds the object in memory, or one part at a time of one
// above maxSinglePutBytes.
func (b *Bucket) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	_, err := b.client.PutObject(ctx, b.location.Name, b.location.Prefix+name, content, sizeBytes,
		minio.PutObjectOptions{DisableMultipart: sizeBytes <= maxSinglePutBytes, SendContentMd5: true})
	return b.translateError("write", name, err)
}

// StreamObject is PutObject without the buffer. The storage refuses content that does not
// arrive with contentMD5. Not every service can take a checksum after the content.
func (b *Bucket) StreamObject(ctx context.Context, name string, content io.Reader, sizeBytes int64, contentMD5 []byte) error {
	if sizeBytes > maxSinglePutBytes {
		return b.PutObject(ctx, name, content, sizeBytes)
	}
	_, err := minio.Core{Client: b.client}.PutObject(ctx, b.location.Name, b.location.Prefix+name, content, sizeBytes,
		base64.StdEncoding.EncodeToString(contentMD5), "", minio.PutObjectOptions{})
	return b.translateError("write", name, err)
}

// OpenObject implements Store.
func (b *Bucket) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.location.Name, b.location.Prefix+name, minio.GetObjectOptions{})
	return download{body, b, name}, b.translateError("read", name, err)
}

// download tells a broken connection from the end of an object.
type download struct {
	io.ReadCloser
	bucket *Bucket
	name   string
}

func (d download) Read(buffer []byte) (int, error) {
	byteCount, err := d.ReadCloser.Read(buffer)
	if !errors.Is(err, io.EOF) {
		err = d.bucket.translateError("read", d.name, err)
	}
	return byteCount, err
}

// ListObjects implements Store.
func (b *Bucket) ListObjects(ctx context.Context, directory string) (objects []Object, _ error) {
	var tieredIndexes []int
	for info := range b.client.ListObjectsIter(ctx, b.location.Name, minio.ListObjectsOptions{Prefix: b.location.Prefix + directory}) {
		if info.Err != nil {
			return nil, b.translateError("list", directory, info.Err)
		}
		name := strings.TrimPrefix(info.Key, b.location.Prefix)
		if name == directory {
			continue
		}
		if info.StorageClass == "INTELLIGENT_TIERING" {
			tieredIndexes = append(tieredIndexes, len(objects))
		}
		objects = append(objects, Object{strings.TrimSuffix(name, "/"), info.Size, info.LastModified, info.StorageClass == "GLACIER" || info.StorageClass == "DEEP_ARCHIVE"})
	}
	if ctx.Err() == nil { // Every command begins with a listing.
		b.hasResolvedHost.Store(true)
	}
	// A listing does not show the archive tiers of that class.
	var group errgroup.Group
	group.SetLimit(statConcurrency)
	for _, index := range tieredIndexes {
		group.Go(func() error {
			info, err := b.client.StatObject(ctx, b.location.Name, b.location.Prefix+objects[index].Name, minio.StatObjectOptions{})
			objects[index].IsArchived = info.Headers.Get("X-Amz-Archive-Status") != ""
			if err != nil { // The refusal of a HEAD has no code, and the object may be gone: list again.
				return rpc.Errorf(rpc.CodeUnavailable, "inspect %v%s: %w", b, objects[index].Name, err)
			}
			return nil
		})
	}
	return objects, errors.Join(group.Wait(), ctx.Err()) // A canceled listing ends early without an error.
}

// DeleteObject implements Store.
func (b *Bucket) DeleteObject(ctx context.Context, name string) error {
	return b.translateError("delete", name, b.client.RemoveObject(ctx, b.location.Name, b.location.Prefix+name, minio.RemoveObjectOptions{}))
}
