package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An object of up to maxSinglePutBytes is streamed in one request, which needs no
	// buffer and leaves no incomplete multipart upload behind.
	maxSinglePutBytes = 5 << 30
	partBytes         = 16 << 20
	maxPartCount      = 10_000
	statConcurrency   = 32
)

// Bucket is a Store in S3-compatible storage. It sends each request once.
type Bucket struct {
	location *pb.Bucket
	client   *s3.Client
	// A missing host name is a wrong setting until it has been found once, and then an outage.
	hasResolvedHost        atomic.Bool
	hasCreatedDeleteMarker atomic.Bool
}

// ReopenBucket is OpenBucket for the result of GetLocation in a process that has reached the storage.
func ReopenBucket(location *pb.Bucket) (*Bucket, error) {
	b, err := OpenBucket(location)
	if err == nil {
		b.hasResolvedHost.Store(true)
	}
	return b, err
}

// OpenBucket performs no I/O, and uses nothing but location.
func OpenBucket(location *pb.Bucket) (*Bucket, error) {
	return newBucket(location, credentials.NewStaticCredentialsProvider(location.AccessKeyId, location.SecretAccessKey, location.SessionToken))
}

func newBucket(location *pb.Bucket, provider aws.CredentialsProvider) (*Bucket, error) {
	endpoint, err := url.Parse(location.EndpointUrl)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		// The message omits the URL, which may hold a password.
		return nil, rpc.Errorf(rpc.CodeInvalid, "the S3 endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	} else if location.Name == "" || strings.ContainsAny(location.Name, ":@") {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the location must have the form s3://BUCKET[/PREFIX], with the credentials in the environment or an AWS profile, not in the URL")
	} else if !smithyhttp.ValidHostLabel(location.Region) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the S3 region is %q, expected letters, digits and hyphens", location.Region)
	}
	transport, err := getTransport()
	return &Bucket{location: location, client: s3.New(s3.Options{
		BaseEndpoint: &location.EndpointUrl, Region: location.Region, Credentials: provider, Retryer: aws.NopRetryer{},
		UsePathStyle: !strings.HasSuffix(endpoint.Hostname(), ".aliyuncs.com"), // That service needs the bucket as a subdomain.
		HTTPClient:   &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		// Every service takes a Content-MD5, but not the checksums that follow the content.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1, APIOptions: []func(*middleware.Stack) error{omitAcceptEncoding},
	})}, err
}

// omitAcceptEncoding keeps that header out of the signature, because some services rewrite it before they verify that.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

// GetLocation returns what another process needs to open the same store now.
func (b *Bucket) GetLocation(ctx context.Context) (*pb.Bucket, error) {
	keys, err := b.client.Options().Credentials.Retrieve(ctx)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "refresh the S3 credentials: %w", err)
	}
	location := proto.CloneOf(b.location)
	location.AccessKeyId, location.SecretAccessKey, location.SessionToken = keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken
	return location, nil
}

func (b *Bucket) String() string { return "s3://" + b.location.Name + "/" + b.location.Prefix }

func (b *Bucket) getKey(name string) *string { return new(b.location.Prefix + name) }

func (b *Bucket) translateError(action, name string, err error) error {
	// An error with a code is that of an object's content.
	if _, hasCode := errors.AsType[*rpc.Error](err); err == nil || hasCode {
		return err
	}
	code, status, refusalCode := rpc.CodeUnavailable, 0, ""
	if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse {
		status = response.HTTPStatusCode()
	}
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		refusalCode = refusal.ErrorCode()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	lookup, _ := errors.AsType[*net.DNSError](err)
	switch {
	case status == http.StatusNotFound && strings.HasPrefix(refusalCode, "NoSuch"): // A proxy's 404 says nothing about the object.
		code = rpc.CodeNotFound
	case transientStatuses[status], transientCodes[refusalCode]:
	case status >= http.StatusMultipleChoices && status < http.StatusInternalServerError,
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

func encodeMD5(digest []byte) *string { return new(base64.StdEncoding.EncodeToString(digest)) }

// PutObject implements Store. It holds the object in memory, or one part at a time.
func (b *Bucket) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	if sizeBytes > maxSinglePutBytes {
		return b.translateError("write", name, b.putParts(ctx, name, content, max(partBytes, sizeBytes/maxPartCount+1)))
	}
	object, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	digest := md5.Sum(object)
	return b.StreamObject(ctx, name, bytes.NewReader(object), sizeBytes, digest[:])
}

// StreamObject is PutObject without the buffer. The storage refuses content that does not
// arrive with contentMD5.
func (b *Bucket) StreamObject(ctx context.Context, name string, content io.Reader, sizeBytes int64, contentMD5 []byte) error {
	if sizeBytes > maxSinglePutBytes {
		return b.PutObject(ctx, name, content, sizeBytes)
	}
	request := &s3.PutObjectInput{Bucket: &b.location.Name, Key: b.getKey(name), Body: content, ContentLength: &sizeBytes, ContentMD5: encodeMD5(contentMD5)}
	_, err := b.client.PutObject(ctx, request, s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	return b.translateError("write", name, err)
}

func (b *Bucket) putParts(ctx context.Context, name string, content io.Reader, maxPartBytes int64) error {
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.location.Name, Key: b.getKey(name)})
	if err != nil {
		return err
	}
	var part bytes.Buffer
	completed := &types.CompletedMultipartUpload{}
	for number := int32(1); err == nil; number++ {
		part.Reset()
		if _, err = part.ReadFrom(io.LimitReader(content, maxPartBytes)); err != nil || part.Len() == 0 {
			break
		}
		digest := md5.Sum(part.Bytes())
		var stored *s3.UploadPartOutput
		stored, err = b.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.location.Name, Key: b.getKey(name), UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(part.Bytes()), ContentMD5: encodeMD5(digest[:]),
		})
		if err == nil {
			completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: new(number), ETag: stored.ETag})
		}
	}
	if err == nil {
		_, err = b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &b.location.Name, Key: b.getKey(name), UploadId: upload.UploadId, MultipartUpload: completed})
	}
	if err != nil { // A lifecycle rule removes the parts if this fails too.
		_, _ = b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.location.Name, Key: b.getKey(name), UploadId: upload.UploadId})
	}
	return err
}

// OpenObject implements Store.
func (b *Bucket) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.location.Name, Key: b.getKey(name)})
	if err != nil {
		return nil, b.translateError("read", name, err)
	}
	return download{object.Body, b, name}, nil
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

// checkListing refuses a page that is no listing, such as a proxy's maintenance page, which the SDK decodes as an empty one.
func (b *Bucket) checkListing(directory string, hasElements bool, isTruncated *bool, hasMorePages bool) error {
	if !hasElements && isTruncated == nil {
		return rpc.Errorf(rpc.CodeUnavailable, "list %v%s: the reply has status 200, but is no S3 listing", b, directory)
	} else if aws.ToBool(isTruncated) && !hasMorePages {
		return rpc.Errorf(rpc.CodeInvalid, "list %v%s: the listing is truncated, but has no continuation token", b, directory)
	}
	return nil
}

// ListObjects implements Store.
func (b *Bucket) ListObjects(ctx context.Context, directory string) (objects []Object, _ error) {
	var tieredIndexes []int
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.location.Name, Prefix: b.getKey(directory), Delimiter: new("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, b.translateError("list", directory, err)
		} else if err := b.checkListing(directory, page.Name != nil || len(page.Contents) > 0, page.IsTruncated, pages.HasMorePages()); err != nil {
			return nil, err
		}
		for _, subdirectory := range page.CommonPrefixes {
			page.Contents = append(page.Contents, types.Object{Key: subdirectory.Prefix})
		}
		for _, listed := range page.Contents {
			name := strings.TrimPrefix(aws.ToString(listed.Key), b.location.Prefix)
			if name == directory {
				continue
			} else if listed.StorageClass == types.ObjectStorageClassIntelligentTiering {
				tieredIndexes = append(tieredIndexes, len(objects))
			}
			isArchived := listed.StorageClass == types.ObjectStorageClassGlacier || listed.StorageClass == types.ObjectStorageClassDeepArchive
			objects = append(objects, Object{strings.TrimSuffix(name, "/"), aws.ToInt64(listed.Size), aws.ToTime(listed.LastModified), isArchived})
		}
	}
	b.hasResolvedHost.Store(true) // Every command begins with a listing.
	// A listing does not show the archive tiers of that class.
	var group errgroup.Group
	group.SetLimit(statConcurrency)
	for _, index := range tieredIndexes {
		group.Go(func() error {
			info, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.location.Name, Key: b.getKey(objects[index].Name)})
			if err != nil { // The refusal of a HEAD has no code, and the object may be gone: list again.
				return rpc.Errorf(rpc.CodeUnavailable, "inspect %v%s: %w", b, objects[index].Name, err)
			}
			objects[index].IsArchived = info.ArchiveStatus != ""
			return nil
		})
	}
	return objects, group.Wait()
}

// DeleteObject implements Store. A bucket with versioning keeps the content as a Version.
func (b *Bucket) DeleteObject(ctx context.Context, name string) error {
	deleted, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.location.Name, Key: b.getKey(name)})
	if err == nil && aws.ToBool(deleted.DeleteMarker) {
		b.hasCreatedDeleteMarker.Store(true)
	}
	return b.translateError("delete", name, err)
}
