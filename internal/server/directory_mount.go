package server

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/procfs"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// mountPathDecoder undoes the escapes of /proc/self/mountinfo.
var mountPathDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// findMount returns nil if the mount of directory is unknown, as without Linux's /proc.
func (s *Server) findMount(directory string) (found *pb.DirectoryMount) {
	if s.config.ListMounts == nil {
		return nil
	}
	mounts, err := s.config.ListMounts()
	if err != nil {
		s.logger.Debug("a start without a mount will not be noticed", "error", err)
	}
	path, _ := filepath.Abs(directory) // claimDirectories has failed without a working directory.
	resolvedPath, _ := filepath.EvalSymlinks(path)
	for _, mount := range mounts { // A later one hides an earlier one with the same mount point.
		mountPoint := mountPathDecoder.Replace(mount.MountPoint)
		relativePath, err := filepath.Rel(mountPoint, cmp.Or(resolvedPath, path))
		if err == nil && filepath.IsLocal(relativePath) && len(mountPoint) >= len(found.GetMountPoint()) && !isHiddenMount(mount, mounts) {
			// A subvolume of btrfs is mounted like a file system, so its name is in no path of a container's host.
			root := mountPathDecoder.Replace(strings.TrimPrefix(mount.Root, mount.SuperOptions["subvol"]))
			found = &pb.DirectoryMount{Path: path, MountPoint: mountPoint, FileSystemPath: filepath.Join("/", root, relativePath)}
		}
	}
	if !utf8.ValidString(found.GetPath() + found.GetMountPoint() + found.GetFileSystemPath()) {
		return nil // A record with such a string could not be stored.
	}
	return found
}

// isHiddenMount reports whether a later mount covers a directory above mount or above one of its parents.
// The two then have the same parent: a mount below the covering one would be its child.
func isHiddenMount(mount *procfs.MountInfo, mounts []*procfs.MountInfo) bool {
	return slices.ContainsFunc(mounts, func(other *procfs.MountInfo) bool {
		if other.MountID == mount.MountID {
			return false
		}
		if other.MountID == mount.ParentID {
			return isHiddenMount(other, mounts)
		}
		return other.ParentID == mount.ParentID && strings.HasPrefix(mount.MountPoint, strings.TrimSuffix(other.MountPoint, "/")+"/") &&
			other.MountPoint != mount.MountPoint
	})
}
