package server

import (
	"cmp"
	"crypto/md5"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// checkConcurrency is shared by the imports of a server, to decode their rows.
const checkConcurrency = 8

func (t *transfer) executeRequest(request *pb.TransferRequest) (_ *pb.TransferReply, err error) {
	if request.Bucket != nil {
		if request.Bucket.AccessKeyId == "" { // A caller must not get the rights of this machine's profile.
			return nil, rpc.Errorf(rpc.CodeInvalid, "the bucket of the transfer has no access key")
		}
		t.bucket, err = objectstore.ReopenBucket(request.Bucket)
		if err != nil {
			return nil, err
		}
	}
	switch {
	case request.GetExportFile() != nil:
		return &pb.TransferReply{}, t.exportFile(request.GetExportFile(), request.CopyIds)
	case request.GetVerifyObject() != nil && t.bucket != nil:
		return &pb.TransferReply{}, t.readObject(io.Discard, request.GetVerifyObject().Name, request.GetVerifyObject().SizeBytes)
	case len(request.GetImportParts().GetParts()) > 0:
		job := partImport{transfer: t, request: request.GetImportParts(), sourceClusterID: request.SourceClusterId, copyIDs: request.CopyIds}
		defer job.releaseFiles()
		return job.importParts()
	default:
		return nil, rpc.Errorf(rpc.CodeInvalid, "transfer request has no known operation")
	}
}

// exportFile reads the file's replicas from its part, since repair changes them.
func (t *transfer) exportFile(request *pb.ExportFile, copyIDs map[string]uint64) error {
	s := t.owner.server
	parts, err := s.metastore.GetParts(t.ctx, []uint64{request.PartId})
	if err != nil {
		return translateError(err)
	} else if len(parts) == 0 {
		return errTemporarySnapshotDropped
	}
	files := backupfile.ListFiles(s.clusterID, parts[0].SnapshotPart)
	index := slices.IndexFunc(files, func(file backupfile.File) bool { return file.ObjectName == request.ObjectName })
	if index < 0 {
		return rpc.Errorf(rpc.CodeNotFound, "snapshot part %d has no file %.200q", request.PartId, request.ObjectName)
	}
	file := files[index].SelectCopy(copyIDs[request.ObjectName])
	if t.bucket == nil {
		return t.visitChunks(file, func(chunk []byte) error {
			_, err := t.awaitStep(len(chunk), chunk)
			return err
		})
	}
	// The checksum precedes the upload, so the file is read twice.
	digest := md5.New()
	err = t.pipeObject(file, false, func(object io.Reader) error {
		_, err := io.Copy(digest, object)
		return err
	})
	if err != nil {
		return err
	}
	return t.pipeObject(file, true, func(object io.Reader) error {
		return t.bucket.StreamObject(t.ctx, file.ObjectName, object, file.GetObjectSize(), digest.Sum(nil))
	})
}

// pipeObject passes the object of file to consume, and keeps the steps on this goroutine.
// They count as progress only if isUpload.
func (t *transfer) pipeObject(file backupfile.File, isUpload bool, consume func(object io.Reader) error) error {
	content, output := io.Pipe()
	var consumer errgroup.Group
	consumer.Go(func() error {
		err := consume(file.EncodeObject(content))
		content.CloseWithError(err)
		return err
	})
	err := t.visitChunks(file, func(chunk []byte) (err error) {
		if isUpload {
			_, err = t.awaitStep(len(chunk), nil)
		} else if err = t.paceBytes(len(chunk)); err == nil {
			_, err = t.awaitStep(0, nil)
		}
		if err == nil {
			_, err = output.Write(chunk)
		}
		return err
	})
	output.CloseWithError(err)
	return cmp.Or(err, consumer.Wait())
}

// visitChunks leaves the verification to backupfile.File.EncodeObject.
func (t *transfer) visitChunks(file backupfile.File, visit func(chunk []byte) error) error {
	reader, buffer := t.owner.server.files.OpenFile(file.StoredFile), stepBufferPool.Get().(*stepBuffer)
	defer reader.Close()
	defer stepBufferPool.Put(buffer)
	for offset := uint64(0); offset < file.SizeBytes; offset += maxTransferStepBytes {
		chunk := buffer[:min(file.SizeBytes-offset, maxTransferStepBytes)]
		if err := reader.ReadVerified(chunk, int64(offset), func([]byte) error { return nil }); err != nil {
			return err
		}
		if err := visit(chunk); err != nil {
			return err
		}
	}
	return nil
}

// readObject copies the content of an object of the bucket or the client to output, and verifies its checksum.
func (t *transfer) readObject(output io.Writer, name string, objectBytes int64) error {
	object := &stepReader{transfer: t, unannouncedBytes: objectBytes}
	if t.bucket != nil {
		download, err := t.bucket.OpenObject(t.ctx, name)
		if err != nil {
			return err
		}
		defer download.Close()
		object.source = download
	}
	return backupfile.DecodeObject(output, object, name, objectBytes)
}

var errTemporarySnapshotDropped = rpc.Errorf(rpc.CodeNotFound, "the temporary snapshot was dropped")

// partImport writes the files of a backup as new files of this server's incarnation.
type partImport struct {
	*transfer
	request         *pb.ImportParts
	sourceClusterID uint64
	copyIDs         map[string]uint64
	writers         []storedfile.Writer
}

// releaseFiles keeps the files if a commit may have been abandoned. They are then
// collected once the incarnation is fenced.
func (i *partImport) releaseFiles() {
	for _, writer := range i.writers {
		if i.owner.ctx.Err() == nil {
			writer.Release()
		}
	}
}

func (i *partImport) importParts() (*pb.TransferReply, error) {
	s, reply := i.owner.server, &pb.TransferReply{}
	snapshot, err := s.metastore.GetSnapshot(i.ctx, i.request.Parts[0].SnapshotId)
	if errors.Is(err, metastore.ErrNotFound) || err == nil && snapshot.State != pb.Snapshot_STATE_IMPORTING {
		return nil, errTemporarySnapshotDropped
	} else if err != nil {
		return nil, translateError(err)
	}
	if slices.ContainsFunc(i.request.Parts, func(part *pb.SnapshotPart) bool { return part.Manifest.GetRegionId() < snapshot.FirstPartId }) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "a part has an id below firstPartID=%d", snapshot.FirstPartId)
	}
	if err := i.importFiles(); err != nil {
		return nil, err
	}
	i.watchdog.Stop() // The rest needs neither the client nor the bucket.
	for _, part := range i.request.Parts {
		keys := row.Range{Start: i.request.StartKey, End: i.request.EndKey}.Intersect(row.Range{Start: part.StartKey, End: part.EndKey})
		adopted, err := s.engine.AdoptManifest(i.ctx, part.Manifest, keys, snapshot.Table, checkConcurrency/int(i.service.runningCount.Load()))
		if errors.Is(err, sstable.ErrCorrupt) {
			return nil, rpc.Errorf(rpc.CodeCorrupt, "%w", err)
		} else if err != nil {
			return nil, translateError(err)
		}
		part.Manifest, i.writers = adopted.Manifest, append(i.writers, adopted.Writers...)
		if err := s.metastore.ImportPart(i.owner.ctx, i.owner.id, snapshot, part); err != nil {
			return nil, translateError(err)
		}
		reply.RowCount += adopted.RowCount
		reply.ExpiredCellCount += adopted.ExpiredCellCount
	}
	return reply, nil
}

// importFiles points the parts of the request at new copies of their files.
func (i *partImport) importFiles() (err error) {
	s, copies := i.owner.server, map[string]*pb.StoredFile{}
	replicaIDs := placement.NewRing(s.directory.ListServers()).PlaceReplicas(placement.Request{OwnerID: s.serverID, Seed: i.id >> 1}).ServerIDs
	for _, file := range backupfile.ListFiles(i.sourceClusterID, i.request.Parts...) {
		copies[file.ObjectName], err = i.importFile(file.SelectCopy(i.copyIDs[file.ObjectName]), replicaIDs)
		if err != nil {
			return err
		}
	}
	for _, part := range i.request.Parts {
		part.Manifest.ReplicaServerIds = replicaIDs
		for _, reference := range part.Manifest.Files {
			reference.File = copies[backupfile.FormatObjectName(i.sourceClusterID, reference)]
		}
	}
	return nil
}

func (i *partImport) importFile(file backupfile.File, replicaIDs []uint64) (*pb.StoredFile, error) {
	writer, err := i.owner.server.files.CreateFile(i.ctx, replicaIDs, pb.FilePurpose_FILE_PURPOSE_BULK)
	if err != nil {
		return nil, err
	}
	i.writers = append(i.writers, writer)
	if err := i.readObject(writer, file.ObjectName, file.GetObjectSize()); err != nil {
		return nil, err
	}
	return writer.Finish(i.ctx)
}
