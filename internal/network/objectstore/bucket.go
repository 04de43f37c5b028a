package objectstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An object of up to maxSinglePutBytes is streamed in one request, which needs no
	// buffer and leaves no incomplete multipart upload behind.
	maxSinglePutBytes = 5 << 30
	maxAttemptCount   = 5
)

// getTransport lets all buckets of a process share their idle connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

// Bucket is a Store in S3-compatible storage.
type Bucket struct {
	// Location lets another process open the same store.
	Location *pb.Bucket
	client   *minio.Client
}

// OpenBucket performs no I/O.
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
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(location.AccessKeyId, location.SecretAccessKey, location.SessionToken),
		Secure: endpoint.Scheme == "https", Region: location.Region, Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "S3 endpoint: %w", err)
	}
	return &Bucket{location, client}, nil
}

func (b *Bucket) String() string { return "s3://" + b.Location.Name + "/" + b.Location.Prefix }

func (b *Bucket) translateError(action, name string, err error) error {
	// An error with a code is that of an object's content.
	if _, hasCode := errors.AsType[*rpc.Error](err); err == nil || hasCode {
		return err
	}
	code := rpc.CodeUnavailable
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == http.StatusNotFound:
		code = rpc.CodeNotFound
	case response.StatusCode == http.StatusTooManyRequests, response.Code == "RequestTimeout", response.Code == "IncompleteBody":
	case response.StatusCode >= http.StatusMultipleChoices && response.StatusCode < http.StatusInternalServerError:
		code = rpc.CodeInvalid
	}
	return rpc.Errorf(code, "%s %v%s at %s: %w", action, b, name, b.Location.EndpointUrl, err)
}

// PutObject implements Store.
func (b *Bucket) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	_, err := b.client.PutObject(ctx, b.Location.Name, b.Location.Prefix+name, content, sizeBytes,
		minio.PutObjectOptions{DisableMultipart: sizeBytes <= maxSinglePutBytes})
	return b.translateError("write", name, err)
}

// OpenObject implements Store.
func (b *Bucket) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Location.Name, b.Location.Prefix+name, minio.GetObjectOptions{})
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
	for info := range b.client.ListObjectsIter(ctx, b.Location.Name, minio.ListObjectsOptions{Prefix: b.Location.Prefix + directory}) {
		if info.Err != nil {
			return nil, b.translateError("list", directory, info.Err)
		}
		if name := strings.TrimPrefix(info.Key, b.Location.Prefix); name != directory {
			objects = append(objects, Object{strings.TrimSuffix(name, "/"), info.Size, info.LastModified})
		}
	}
	return objects, ctx.Err() // A canceled listing ends early without an error.
}

// DeleteObject implements Store.
func (b *Bucket) DeleteObject(ctx context.Context, name string) error {
	return b.translateError("delete", name, b.client.RemoveObject(ctx, b.Location.Name, b.Location.Prefix+name, minio.RemoveObjectOptions{}))
}
