package backup

import (
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// ListNoncurrentVersions returns what a bucket with versioning keeps of the deleted objects of backups.
func ListNoncurrentVersions(ctx context.Context, store objectstore.Store) (versions []objectstore.Version, _ error) {
	bucket, isBucket := store.(*objectstore.Bucket)
	if !isBucket {
		return nil, nil
	}
	for _, directory := range locationDirectories {
		err := retryTransient(ctx, func() error {
			listed, err := bucket.ListNoncurrentVersions(ctx, directory)
			versions = append(versions, slices.DeleteFunc(listed, func(version objectstore.Version) bool { return !isOwnName(version.Name) })...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// DeleteVersions takes the result of ListNoncurrentVersions.
func DeleteVersions(ctx context.Context, store objectstore.Store, versions []objectstore.Version) error {
	return visitConcurrently(ctx, deletionConcurrency, versions, func(ctx context.Context, version objectstore.Version) error {
		return retryTransient(ctx, func() error { return store.(*objectstore.Bucket).DeleteVersion(ctx, version) })
	})
}
