package objectstore

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// RequireMounts returns a store whose writes and listings fail with rpc.CodeUnavailable while a
// present mount point on the path of a Directory is unmounted. It returns any other store as it is.
func RequireMounts(store Store) Store {
	directory, isDirectory := store.(Directory)
	if !isDirectory {
		return store
	}
	mounted, isVisited := mountedDirectory{Directory: directory}, map[string]bool{}
	absolutePath, _ := filepath.Abs(string(directory)) // Without a working directory, every operation fails.
	for paths := []string{absolutePath}; len(paths) > 0; paths = paths[1:] {
		if isVisited[paths[0]] {
			continue
		}
		if isVisited[paths[0]] = true; isMountPoint(paths[0]) {
			mounted.mountPoints = append(mounted.mountPoints, paths[0])
		}
		paths = append(paths, filepath.Dir(paths[0]))
		if resolvedPath, err := filepath.EvalSymlinks(paths[0]); err == nil {
			paths = append(paths, resolvedPath)
		}
	}
	return mounted
}

// isMountPoint reports whether path has another file system than its parent.
func isMountPoint(path string) bool {
	info, err := os.Stat(path)
	parentInfo, parentErr := os.Stat(filepath.Dir(path))
	return err == nil && parentErr == nil && info.Sys().(*syscall.Stat_t).Dev != parentInfo.Sys().(*syscall.Stat_t).Dev
}

type mountedDirectory struct {
	Directory
	mountPoints []string
}

func (d mountedDirectory) checkMounts() error {
	for _, path := range d.mountPoints {
		if !isMountPoint(path) {
			return rpc.Errorf(rpc.CodeUnavailable, "%s is no longer mounted; mount it, or restart this command to write to the file system below it", path)
		}
	}
	return nil
}

func (d mountedDirectory) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	if err := d.checkMounts(); err != nil {
		return err
	}
	return d.Directory.PutObject(ctx, name, content, sizeBytes)
}

func (d mountedDirectory) ListObjects(ctx context.Context, directory string) ([]Object, error) {
	objects, err := d.Directory.ListObjects(ctx, directory)
	if err := d.checkMounts(); err != nil {
		return nil, err
	}
	return objects, err
}
