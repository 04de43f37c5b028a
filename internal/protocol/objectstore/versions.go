package objectstore

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// Version is the content that a bucket with versioning keeps of a deleted or replaced object.
type Version struct {
	Object
	id *string
}

// ListNoncurrentVersions takes a directory as ListObjects does. A service without versioning has none.
func (b *Bucket) ListNoncurrentVersions(ctx context.Context, directory string) (versions []Version, _ error) {
	pages := s3.NewListObjectVersionsPaginator(b.client, &s3.ListObjectVersionsInput{Bucket: &b.location.Name, Prefix: b.getKey(directory)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse && response.HTTPStatusCode() == http.StatusNotImplemented {
			return nil, nil
		} else if err != nil {
			return nil, b.translateError("list the versions (s3:ListBucketVersions) of", directory, err)
		} else if err := b.checkListing(directory, page.Name != nil || len(page.Versions) > 0, page.IsTruncated, pages.HasMorePages()); err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			if version.IsLatest == nil || !*version.IsLatest && aws.ToString(version.VersionId) == "" {
				return nil, rpc.Errorf(rpc.CodeInvalid, "list the versions of %v%s: the listing lacks IsLatest or VersionId for %q, so it does not say which versions are noncurrent", b, directory, aws.ToString(version.Key))
			} else if !*version.IsLatest {
				name := strings.TrimPrefix(aws.ToString(version.Key), b.location.Prefix)
				versions = append(versions, Version{Object{Name: name, SizeBytes: aws.ToInt64(version.Size), ModificationTime: aws.ToTime(version.LastModified)}, version.VersionId})
			}
		}
	}
	return versions, nil
}

// DeleteVersion deletes the content for good.
func (b *Bucket) DeleteVersion(ctx context.Context, version Version) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.location.Name, Key: b.getKey(version.Name), VersionId: version.id})
	return b.translateError("delete a version (s3:DeleteObjectVersion) of", version.Name, err)
}

// HasCreatedDeleteMarker reports whether a DeleteObject has shown that the bucket has versioning.
func (b *Bucket) HasCreatedDeleteMarker() bool { return b.hasCreatedDeleteMarker.Load() }
