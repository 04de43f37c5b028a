package server

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const identityCheckInterval = time.Second

// watchDirectories stops the server when the path of a directory leads to another disk, as after a late mount.
// Its open files would stay on the former disk, and its record would name that one.
func (s *Server) watchDirectories(ctx context.Context) {
	for clock.Sleep(ctx, identityCheckInterval) {
		expected := identity{Version: identityVersion, ClusterID: s.clusterID, ServerName: s.config.Record.Name}
		for path, claimedID := range s.storedDiskIDs {
			// The disk's probe reports a failed read, and a documented procedure deletes the file.
			if stored, _ := readIdentity(s.config.FS, path, expected); stored != nil && claimedID != 0 && stored.ID != claimedID {
				s.stopIncarnations(fmt.Errorf("%s is on another disk than at the start, as after a mount: start the server again", filepath.Dir(path)))
				return
			}
		}
	}
}
