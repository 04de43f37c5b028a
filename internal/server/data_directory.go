package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

func lockDataDirectory(disk vfs.FS, directory string) (io.Closer, error) {
	if err := disk.CreateDirectory(directory); err != nil {
		return nil, err
	}
	return disk.LockDirectory(directory)
}

// checkDirectIO fails if the file system of directory refuses direct reads. It ignores
// other errors, because a server with a full or failing disk must start.
func checkDirectIO(disk vfs.FS, directory string) error {
	if err := probeDirectIO(disk, filepath.Join(directory, "direct-io.tmp")); errors.Is(err, syscall.EINVAL) {
		return fmt.Errorf("--bypass-page-cache needs direct I/O (O_DIRECT), which the file system of %s does not support: %w", directory, err)
	}
	return nil
}

func probeDirectIO(disk vfs.FS, path string) (err error) {
	file, err := disk.CreateFile(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), disk.RemoveFile(path)) }()
	data := []byte{0}
	if _, err := file.Write(data); err != nil {
		return err
	}
	uncached, err := disk.OpenUncachedFile(path)
	if err != nil {
		return err
	}
	_, err = uncached.ReadAt(data, 0)
	return errors.Join(err, uncached.Close())
}

// writeJSONFile replaces the file at path atomically and durably.
func writeJSONFile(disk vfs.FS, path string, content any) error {
	temporaryPath := path + ".tmp"
	file, err := disk.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(content), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.RenameFile(temporaryPath, path); err != nil {
		return err
	}
	return disk.SyncDirectory(filepath.Dir(path))
}
