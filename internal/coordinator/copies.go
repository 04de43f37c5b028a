package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
)

// copyCheckTimeout bounds a holder's answer on which a restore or an accepted loss depends.
const copyCheckTimeout = 2 * time.Second

type fileID struct{ incarnation, number uint64 }

func getFileID(file *pb.StoredFile) fileID { return fileID{file.Incarnation, file.Number} }

// listStoredFiles lists a file once for each manifest that references it.
func listStoredFiles(manifests ...*pb.Manifest) (files []*pb.StoredFile) {
	for _, manifest := range manifests {
		for _, reference := range manifest.ListAllFiles() {
			files = append(files, reference.File)
		}
	}
	return files
}

// copyDefect is what a holder reports of a copy that a manifest lists. Zero means none.
type copyDefect int

const (
	copyDamaged copyDefect = iota + 1
	copyAbsent
)

// copySurvey holds the answers of the holders of some files.
type copySurvey struct {
	// servers holds all servers at the start of the survey, by id.
	servers map[uint64]*pb.Server
	// defects has an entry for each holder that answered.
	defects map[uint64]map[fileID]copyDefect
}

// surveyCopies asks each holder of files for which isAsked returns true about its copies. The
// survey is valid despite the error, which is that of a holder that has not answered.
func (c *serverCaller) surveyCopies(ctx context.Context, files []*pb.StoredFile, timeout time.Duration, isAsked func(*pb.Server) bool) (copySurvey, error) {
	keysByHolder, isListed := map[uint64][]*pb.FileKey{}, map[copyID]bool{}
	for _, file := range files {
		for _, serverID := range file.ReplicaServerIds {
			if id := (copyID{getFileID(file), serverID}); !isListed[id] {
				isListed[id], keysByHolder[serverID] = true, append(keysByHolder[serverID], filestore.NewCopyKey(file))
			}
		}
	}
	survey := copySurvey{map[uint64]*pb.Server{}, map[uint64]map[fileID]copyDefect{}}
	var holders []*pb.Server
	for _, server := range c.tracker.directory.ListServers() {
		survey.servers[server.Id] = server
		if len(keysByHolder[server.Id]) > 0 && isAsked(server) {
			holders = append(holders, server)
		}
	}
	responses, errs := syncutil.CallEach(holders, maxConcurrentCallCount, func(holder *pb.Server) (*pb.CheckCopiesResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return callServer(ctx, c, holder.Incarnation, filestore.CheckCopies, &pb.CheckCopiesRequest{ServerId: holder.Id, Files: keysByHolder[holder.Id]})
	})
	for index, response := range responses {
		if errs[index] != nil {
			continue
		}
		defects := map[fileID]copyDefect{}
		for _, key := range response.MissingFiles {
			defects[fileID{key.Incarnation, key.Number}] = copyDamaged
		}
		for _, key := range response.AbsentFiles {
			defects[fileID{key.Incarnation, key.Number}] = copyAbsent
		}
		survey.defects[holders[index].Id] = defects
	}
	return survey, cmp.Or(errs...)
}

// isLost reports whether every holder of file lacks it, was removed, or was declared to have
// lost its copies. Silence proves no absence.
func (s copySurvey) isLost(file *pb.StoredFile) bool {
	return !slices.ContainsFunc(file.ReplicaServerIds, func(serverID uint64) bool {
		holder := s.servers[serverID]
		isGone := holder == nil || !holder.Live && holder.DataLossAccepted
		return !isGone && s.defects[serverID][getFileID(file)] != copyAbsent
	})
}

// isDamaged reports whether every holder of file has found damage in its copy, and has not repaired it.
func (s copySurvey) isDamaged(file *pb.StoredFile) bool {
	return len(file.ReplicaServerIds) > 0 && !slices.ContainsFunc(file.ReplicaServerIds, func(serverID uint64) bool { return s.defects[serverID][getFileID(file)] != copyDamaged })
}

// findDamagedHolder returns a server that has found damage in its copy of one of files, or nil.
func (s copySurvey) findDamagedHolder(files []*pb.StoredFile) *pb.Server {
	for _, file := range files {
		for _, serverID := range file.ReplicaServerIds {
			if s.defects[serverID][getFileID(file)] == copyDamaged {
				return s.servers[serverID]
			}
		}
	}
	return nil
}

// hasUncommittedCopies reports whether holder has a copy that a live incarnation may still commit. An
// incarnation releases a file only after its commit has ended, so the manifests must be read afterwards.
func (c *serverCaller) hasUncommittedCopies(ctx context.Context, holder *pb.Server, isDown func(*pb.Server) bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*copyCheckTimeout)
	defer cancel()
	servers := slices.DeleteFunc(slices.Clone(c.tracker.directory.ListServers()), isDown)
	responses, errs := syncutil.CallEach(servers, maxConcurrentCallCount, func(server *pb.Server) (*pb.ListCommitIntentsResponse, error) {
		return callServer(ctx, c, server.Incarnation, filestore.ListCommitIntents, &pb.ListCommitIntentsRequest{ServerId: server.Id, Incarnation: server.Incarnation})
	})
	request := &pb.CheckCopiesRequest{ServerId: holder.Id}
	for _, response := range responses {
		request.Files = append(request.Files, response.GetFiles()...)
	}
	if err := cmp.Or(errs...); err != nil || len(request.Files) == 0 {
		return false, err
	}
	response, err := callServer(ctx, c, holder.Incarnation, filestore.CheckCopies, request)
	return len(response.GetMissingFiles()) < len(request.Files), err
}
