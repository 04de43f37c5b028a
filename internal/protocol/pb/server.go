package pb

import "strings"

// IsDemoted reports whether the server receives regions and copies only if no other can.
// It accepts a nil server.
func (s *Server) IsDemoted() bool { return s.GetDemotionCause() != "" }

// IsGone reports whether an operator declared the server gone, with or without accepting a loss.
func (s *Server) IsGone() bool { return s.GetIsDeclaredGone() || s.GetDataLossAccepted() }

// SharesAddress reports whether other is a live server of another name with the client or peer address of s.
func (s *Server) SharesAddress(other *Server) bool {
	return other.Live && other.Name != s.Name &&
		(s.ClientAddress != "" && other.ClientAddress == s.ClientAddress || s.PeerAddress != "" && other.PeerAddress == s.PeerAddress)
}

// IsProvisional reports whether the server runs on other disks than before, and the cluster has not accepted
// them. It then answers, but owns no region and receives no new data. It accepts a nil server.
func (s *Server) IsProvisional() bool { return s.GetFormerDisks() != nil }

// GetAcceptedDisks returns the disks on which the server last stored data. It accepts a nil server.
func (s *Server) GetAcceptedDisks() *DiskSet {
	if s.IsProvisional() {
		return s.FormerDisks
	}
	return &DiskSet{
		JournalDiskId: s.GetDiskId(), DataDiskId: s.GetDataDiskId(), Incarnation: s.GetIncarnation(),
		JournalMount: s.GetJournalMount(), DataMount: s.GetDataMount(),
	}
}

// FindUnmountedDirectory returns the path of a directory of a provisional server that has changed its disk
// for the file system around that disk's mount point, or "". A replaced disk is mounted where the former one was.
func (s *Server) FindUnmountedDirectory() string {
	switch former := s.GetFormerDisks(); {
	case former == nil:
	case s.DataDiskId != former.DataDiskId && s.DataMount.isOutside(former.DataMount):
		return s.DataMount.Path
	case s.DiskId != former.JournalDiskId && s.JournalMount.isOutside(former.JournalMount):
		return s.JournalMount.Path
	}
	return ""
}

// isOutside reports whether m has the path of former, but lacks its mount. In a container or a
// service's namespace, a bind mount stays, and its source then includes the path of the missing mount point.
// The root file system is never missing.
func (m *DirectoryMount) isOutside(former *DirectoryMount) bool {
	if m == nil || former == nil || m.Path != former.Path || former.MountPoint == "/" {
		return false
	}
	return m.MountPoint != former.MountPoint && strings.HasPrefix(former.MountPoint, strings.TrimSuffix(m.MountPoint, "/")+"/") ||
		m.FileSystemPath != former.FileSystemPath && strings.HasSuffix(m.FileSystemPath, strings.TrimSuffix(former.FileSystemPath, "/"))
}

// IsBelow reports whether m is another directory than former, and is what that one's mount had hidden.
// A directory that was mounted on itself, as systemd does, keeps its path in the file system.
func (m *DirectoryMount) IsBelow(former *DirectoryMount) bool {
	return m.isOutside(former) && m.FileSystemPath != former.FileSystemPath
}

// HasEarlierDisks reports whether a provisional server runs on directories that it had before its accepted ones.
// Those are then not replaced, but may be unmounted, or hidden by a mount.
func (s *Server) HasEarlierDisks() bool {
	return s.IsProvisional() && uint64(s.DiskCreationRevision) < s.FormerDisks.Incarnation
}
