package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/objectstore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A claim or a marker that is not rewritten for its timeout, by the clock of the
	// storage, is that of a command that has vanished.
	claimTimeout, markerTimeout = 20 * time.Minute, 5 * time.Minute
	maxClaimCount               = 4
	markerPrefix                = runningDirectory + "prune-"
	markerPollInterval          = time.Second
	// A prune rewrites its marker before each step, which is a read or a batch of deletions.
	pruneStepTimeout                       = markerTimeout / 2
	deletionBatchSize, deletionConcurrency = 256, 16
)

// fileNamePattern also matches what an interrupted write leaves in a directory.
var fileNamePattern = regexp.MustCompile(`^\.?((?:[0-9a-f]+-){4}[0-9a-f]+\.sst)\d*$`)

// ownNamePattern matches claims and markers, and their interrupted writes.
var ownNamePattern = regexp.MustCompile(`^\.?(\d{8}T\d{6}\.\d{6}Z|prune)-[0-9a-f]{8}`)

// claimFiles returns when no prune can delete a file of manifest for claimTimeout.
func claimFiles(ctx context.Context, store objectstore.Store, manifest *pb.BackupManifest) error {
	for {
		if err := writeManifest(ctx, store, runningDirectory, manifest); err != nil {
			return err
		}
		objects, now, err := listRunning(ctx, store, runningDirectory+formatID(manifest))
		isPruning := slices.ContainsFunc(objects, func(object objectstore.Object) bool {
			return strings.HasPrefix(object.Name, markerPrefix) && now.Sub(object.ModificationTime) < markerTimeout
		})
		if err != nil || !isPruning {
			return err
		}
		if !clock.Sleep(ctx, markerPollInterval) {
			return fmt.Errorf("wait for a prune of %v: %w", store, ctx.Err())
		}
	}
}

// listRunning also returns the time of the storage at which ownName was written.
func listRunning(ctx context.Context, store objectstore.Store, ownName string) ([]objectstore.Object, time.Time, error) {
	objects, err := store.ListObjects(ctx, runningDirectory)
	if err != nil {
		return nil, time.Time{}, err
	}
	index := slices.IndexFunc(objects, func(object objectstore.Object) bool { return object.Name == ownName })
	if index < 0 {
		return nil, time.Time{}, fmt.Errorf("%v does not list %s, which was just written", store, ownName)
	}
	return objects, objects[index].ModificationTime, nil
}

// Pruned is what a prune deletes.
type Pruned struct {
	BackupIDs []string
	FileCount int
	SizeBytes int64
}

// keptFile is a file that the manifest with manifestName lists.
type keptFile struct {
	manifestName string
	objectBytes  int64
}

type pruner struct {
	Pruned
	store      objectstore.Store
	markerName string
	// markerTime has no monotonic reading, so that it counts a suspension of the machine.
	markerTime time.Time
	// These are keyed by object name.
	claimedFiles, completeFiles map[string]keptFile
	manifestNames, fileNames    []string
}

// Prune deletes all but the newest keptCount backups of each table of each cluster, and
// the files that no remaining or running backup needs. A dry run deletes nothing.
func Prune(ctx context.Context, store objectstore.Store, keptCount int, isDryRun bool) (Pruned, error) {
	if keptCount < 1 {
		return Pruned{}, fmt.Errorf("the number of backups to keep is %d, expected at least 1", keptCount)
	}
	if manifests, err := listManifests(ctx, store, completeDirectory); err != nil {
		return Pruned{}, err
	} else if len(manifests) == 0 {
		return Pruned{}, fmt.Errorf("%v has no complete backup of release 0.3.0 or later", store)
	}
	p := &pruner{
		store: store, markerName: fmt.Sprintf("%s%016x", markerPrefix, rand.Uint64()), markerTime: time.Now().Round(0),
		claimedFiles: map[string]keptFile{}, completeFiles: map[string]keptFile{},
	}
	defer runCleanup(ctx, func(ctx context.Context) error { return store.DeleteObject(ctx, p.markerName) })
	// A backup that completes meanwhile has its claim read first, or its manifest later.
	if err := p.readClaims(ctx); err != nil {
		return Pruned{}, err
	}
	if err := p.selectBackups(ctx, keptCount); err != nil {
		return Pruned{}, err
	}
	if err := p.selectFiles(ctx); err != nil || isDryRun {
		return p.Pruned, err
	}
	if err := p.deleteObjects(ctx, p.manifestNames); err != nil {
		return Pruned{}, err
	}
	return p.Pruned, p.deleteObjects(ctx, p.fileNames)
}

// renewMarker fails if a backup may have found the previous marker too old.
func (p *pruner) renewMarker(ctx context.Context) error {
	previousTime := p.markerTime
	p.markerTime = time.Now().Round(0)
	err := putBytes(ctx, p.store, p.markerName, []byte("\n"))
	if age := time.Since(previousTime); err == nil && age > pruneStepTimeout {
		return fmt.Errorf("a step of the prune took %v, expected at most %v; run it again", age, pruneStepTimeout)
	}
	return err
}

func (p *pruner) readClaims(ctx context.Context) error {
	if err := p.renewMarker(ctx); err != nil {
		return err
	}
	objects, now, err := listRunning(ctx, p.store, p.markerName)
	for _, object := range objects {
		if now.Sub(object.ModificationTime) >= claimTimeout {
			if ownNamePattern.MatchString(path.Base(object.Name)) {
				p.manifestNames = append(p.manifestNames, object.Name)
			}
		} else if idPattern.MatchString(path.Base(object.Name)) {
			if err := p.keepFiles(ctx, storedManifest{Object: object}, p.claimedFiles); err != nil && rpc.GetCode(err) != rpc.CodeNotFound {
				return err
			}
		}
	}
	return err
}

func (p *pruner) selectBackups(ctx context.Context, keptCount int) error {
	manifests, err := listManifests(ctx, p.store, completeDirectory)
	countsBySource := map[string]int{}
	for _, stored := range slices.Backward(manifests) {
		countsBySource[stored.source]++
		if countsBySource[stored.source] > keptCount {
			p.BackupIDs, p.manifestNames = append(p.BackupIDs, stored.id), append(p.manifestNames, stored.Name)
		} else if err := p.keepFiles(ctx, stored, p.completeFiles); err != nil {
			return err
		}
	}
	return err
}

func (p *pruner) keepFiles(ctx context.Context, stored storedManifest, keptFiles map[string]keptFile) error {
	manifest, err := readManifest(ctx, p.store, stored)
	if err != nil {
		return fmt.Errorf("%w; nothing was deleted, because the files of that backup are unknown", err)
	}
	for _, file := range listFiles(manifest) {
		keptFiles[file.ObjectName] = keptFile{stored.Name, file.GetObjectSize()}
	}
	return p.renewMarker(ctx)
}

func (p *pruner) selectFiles(ctx context.Context) error {
	objects, err := p.store.ListObjects(ctx, backupfile.Directory)
	if err != nil {
		return err
	}
	sizes := map[string]int64{}
	for _, object := range objects {
		sizes[object.Name] = object.SizeBytes
		match := fileNamePattern.FindStringSubmatch(path.Base(object.Name))
		if match != nil && p.completeFiles[object.Name].manifestName == "" && p.claimedFiles[backupfile.Directory+match[1]].manifestName == "" {
			p.fileNames = append(p.fileNames, object.Name)
			p.FileCount, p.SizeBytes = p.FileCount+1, p.SizeBytes+object.SizeBytes
		}
	}
	var damagedName string
	for name, file := range p.completeFiles {
		if sizes[name] != file.objectBytes {
			damagedName = max(damagedName, file.manifestName)
		}
	}
	if damagedName != "" {
		return fmt.Errorf("nothing was deleted, because files of %s are missing or have another size; delete that object to give up its backup", damagedName)
	}
	return nil
}

func (p *pruner) deleteObjects(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, deletionBatchSize) {
		if err := p.renewMarker(ctx); err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(ctx, p.markerTime.Add(pruneStepTimeout))
		err := visitConcurrently(ctx, deletionConcurrency, batch, p.store.DeleteObject)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
