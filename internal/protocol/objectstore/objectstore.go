// Package objectstore keeps named objects in a directory or in S3-compatible storage.
//
// Invariants:
//   - An object is visible under its name only when it is complete and durable. A write
//     succeeds only if the storage has the bytes that were sent.
//   - A missing object is an rpc.CodeNotFound. Only rpc.CodeUnavailable is worth a retry.
//   - A bucket uses only the endpoint that it is given, follows no redirect, and asks no metadata service for credentials.
package objectstore

import (
	"context"
	"io"
	"time"
)

// Object is an entry of a listing. A subdirectory is listed too.
type Object struct {
	// Name includes the listed directory.
	Name      string
	SizeBytes int64
	// ModificationTime is by the clock of the storage.
	ModificationTime time.Time
	// IsArchived is set if the object can be read only after a retrieval from an archive.
	IsArchived bool
}

// Store is safe for concurrent use. Names have the form "directory/base".
type Store interface {
	// PutObject creates or replaces an object. content has sizeBytes, or fails.
	PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// ListObjects takes "" or a name that ends with a slash. An absent directory is empty.
	ListObjects(ctx context.Context, directory string) ([]Object, error)
	// DeleteObject succeeds if the object is absent.
	DeleteObject(ctx context.Context, name string) error
	// String returns the location, without credentials.
	String() string
}
