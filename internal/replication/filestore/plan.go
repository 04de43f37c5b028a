package filestore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// plan changes where the files of one region are.
type plan struct {
	region   Region
	manifest *pb.Manifest // that the plan is based on
	// replicaServerIDs is the region's next replica set; nil keeps the current one.
	replicaServerIDs []uint64
	files            []filePlan
	minCopyCount     int
}

type filePlan struct {
	file *pb.StoredFile
	// serverIDs is the file's next replica list. Those in targetIDs may lack a copy.
	serverIDs, targetIDs []uint64
}

// addFile plans to list file on serverIDs. needsCheck selects the servers that
// are listed already but may have lost their copy.
func (p *plan) addFile(file *pb.StoredFile, serverIDs []uint64, needsCheck func(serverID uint64) bool) {
	targetIDs := slices.DeleteFunc(slices.Clone(serverIDs), func(serverID uint64) bool {
		return slices.Contains(file.ReplicaServerIds, serverID) && !needsCheck(serverID)
	})
	if len(targetIDs) > 0 || !isSameSet(serverIDs, file.ReplicaServerIds) {
		p.files = append(p.files, filePlan{file, serverIDs, targetIDs})
	}
}

func (p *plan) getPurpose() pb.FilePurpose {
	switch {
	case p.minCopyCount <= 1:
		return pb.FilePurpose_FILE_PURPOSE_LAST_COPY
	case p.minCopyCount < placement.ReplicaCount:
		return pb.FilePurpose_FILE_PURPOSE_REPAIR
	default:
		return pb.FilePurpose_FILE_PURPOSE_MOVE
	}
}

func (p *plan) changesReplicaSet() bool {
	return p.replicaServerIDs != nil && !isSameSet(p.replicaServerIDs, p.manifest.ReplicaServerIds)
}

func (p *plan) isEmpty() bool { return len(p.files) == 0 && !p.changesReplicaSet() }

func isSameSet(a, b []uint64) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(serverID uint64) bool { return !slices.Contains(b, serverID) })
}

// executePlan makes the copies and commits the lists of the files that are
// complete, so that one irreparable file does not hold up the others.
func (s *Store) executePlan(ctx context.Context, p *plan) (err error) {
	var intentIDs []fileID
	var changes []filePlan
	failedIDs := map[uint64]bool{}
	for _, f := range p.files {
		id := getFileID(f.file)
		if ctx.Err() != nil || !isListed(p.region.GetManifest(), id) {
			continue
		}
		intentIDs = append(intentIDs, id)
		if copyErr := s.ensureCopies(ctx, f, p.getPurpose(), s.acquireCommitIntent(id), failedIDs); copyErr != nil {
			err = cmp.Or(err, copyErr)
		} else if !isSameSet(f.serverIDs, f.file.ReplicaServerIds) {
			changes = append(changes, f)
		}
	}
	err = cmp.Or(err, ctx.Err())
	var commitErr error
	if setChanged := err == nil && p.changesReplicaSet(); ctx.Err() == nil && (setChanged || len(changes) > 0) {
		commitErr = p.region.UpdateManifest(ctx, func(manifest *pb.Manifest) { p.updateManifest(manifest, changes, setChanged) })
		err = errors.Join(err, commitErr)
	}
	for _, f := range changes {
		s.addSources(getFileID(f.file), f.serverIDs)
	}
	storedfile.ReleaseAfterCommit(commitErr, func() {
		for _, id := range intentIDs {
			s.releaseCommitIntent(id)
		}
	})
	return err
}

func isListed(manifest *pb.Manifest, id fileID) bool {
	return slices.ContainsFunc(manifest.ListAllFiles(), func(reference *pb.FileReference) bool { return getFileID(reference.File) == id })
}

// updateManifest skips every list that has changed since the plan was made: a
// copy that the plan merely keeps may have been collected.
func (p *plan) updateManifest(manifest *pb.Manifest, changes []filePlan, setChanged bool) {
	if setChanged && isSameSet(manifest.ReplicaServerIds, p.manifest.ReplicaServerIds) {
		manifest.ReplicaServerIds = slices.Clone(p.replicaServerIDs)
	}
	for _, reference := range manifest.ListAllFiles() {
		for _, f := range changes {
			if getFileID(reference.File) == getFileID(f.file) && isSameSet(reference.File.ReplicaServerIds, f.file.ReplicaServerIds) {
				reference.File.ReplicaServerIds = slices.Clone(f.serverIDs)
			}
		}
	}
}

// isProvisional reports whether a copy on the server could vanish when its former disks return.
func (s *Store) isProvisional(serverID uint64) bool {
	return s.config.Membership.GetServer(serverID).IsProvisional()
}

// ensureCopies records committer on each target and copies the file to those that
// lack it. failedIDs collects the targets that did not answer, to try each only once.
func (s *Store) ensureCopies(ctx context.Context, f filePlan, purpose pb.FilePurpose, committer uint64, failedIDs map[uint64]bool) (failures error) {
	for _, targetID := range f.targetIDs {
		if failedIDs[targetID] {
			failures = errors.Join(failures, errTimeout)
			continue
		}
		request := &pb.CheckCopiesRequest{ServerId: targetID, Files: []*pb.FileKey{NewCopyKey(f.file)}, CommitterIncarnation: committer}
		response, err := checkCopies.callWithTimeout(ctx, s, intentTimeout, request)
		failedIDs[targetID] = err != nil
		if len(response.GetMissingFiles()) > 0 && s.isProvisional(targetID) {
			err = rpc.Errorf(rpc.CodeUnavailable, "server %d receives no file until its disks are accepted", targetID)
		} else if len(response.GetMissingFiles()) > 0 {
			err = s.copyFile(ctx, f.file, joinServerIDs(f.file.ReplicaServerIds, f.serverIDs), targetID, purpose)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
