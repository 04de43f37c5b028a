package backup

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

const (
	// A claim that is not rewritten for claimTimeout is that of a command that has vanished.
	// If that is wrong, the command copies files again, or fails.
	claimTimeout        = 20 * time.Minute
	deletionConcurrency = 16
)

const condemnedCause = "are marked for deletion by a prune that has not finished, or by a backup that could not read them; repeat that command"

// Pruned is what a prune deletes.
type Pruned struct {
	BackupIDs []string
	FileCount int
	SizeBytes int64
	// SparedFileCount files with SparedBytes stay only for backups that run or were interrupted.
	SparedFileCount int
	SparedBytes     int64
}

// Prune deletes all but the newest keptCount backups of each table of each cluster, and
// the files and segments that no remaining or running backup needs. A dry run deletes nothing, and reads
// no file.
func Prune(ctx context.Context, store objectstore.Store, keptCount int, isDryRun bool) (Pruned, error) {
	if keptCount < 1 {
		return Pruned{}, fmt.Errorf("the number of backups to keep is %d, expected at least 1", keptCount)
	}
	manifests, err := listManifests(ctx, store, completeDirectory)
	if err != nil {
		return Pruned{}, err
	} else if len(manifests) == 0 {
		return Pruned{}, fmt.Errorf("%v has no complete backup of release 0.3.0 or later, so nothing was deleted; if you have removed its last backup, delete the whole location", store)
	}
	p := &pruner{store: store, listName: drawDeletionListName(), oldestKept: map[backupGroup]storedManifest{}, groups: map[string]backupGroup{}}
	if err := p.selectBackups(ctx, manifests, keptCount); err != nil {
		return Pruned{}, err
	}
	plan, err := p.findGarbage(ctx)
	if err != nil {
		return Pruned{}, err
	}
	segments, err := p.findUnneededSegments(ctx)
	if err != nil {
		return Pruned{}, err
	}
	if !isDryRun {
		if err := p.verifyReplacements(ctx, plan); err != nil {
			return Pruned{}, fmt.Errorf("nothing was deleted, because a kept backup cannot be restored; back up again, or delete backups/ID of the damaged one: %w", err)
		}
		if plan, err = p.deleteGarbage(ctx, plan, segments); err != nil {
			return Pruned{}, err
		}
		if err := p.deleteObjects(ctx, segments); err != nil {
			return Pruned{}, err
		}
	}
	pruned := Pruned{FileCount: len(plan.files) + len(segments)}
	for _, object := range plan.sparedFiles {
		pruned.SparedFileCount, pruned.SparedBytes = pruned.SparedFileCount+1, pruned.SparedBytes+object.SizeBytes
	}
	for _, stored := range p.expired {
		pruned.BackupIDs = append(pruned.BackupIDs, stored.id)
	}
	for _, object := range slices.AppendSeq(segments, maps.Values(plan.files)) {
		pruned.SizeBytes += object.SizeBytes
	}
	return pruned, nil
}

type pruner struct {
	store    objectstore.Store
	listName string
	// expired are the backups to delete, newest first.
	expired    []storedManifest
	oldestKept map[backupGroup]storedManifest
	// hasKeptCursor is set for each table with a kept backup that segments may continue.
	hasKeptCursor map[backupGroup]bool
	// groups has each backup that was counted, by id.
	groups map[string]backupGroup
	// formerGroups has the groups of each table before its undrops.
	formerGroups map[backupGroup][]backupGroup
}

// backupGroup identifies a table. A later table of the same name is another one.
type backupGroup struct {
	source  string
	tableID uint64
}

// garbage is what no kept or running backup needed when inventory was read.
type garbage struct {
	inventory *inventory
	files     map[string]objectstore.Object
	// sparedFiles would be in files without the claims.
	sparedFiles map[string]objectstore.Object
	// keptFiles are those of the kept backups, by ObjectName.
	keptFiles map[string]backupfile.File
	// staleNames are the lapsed claims, and the deletion lists that other prunes have left.
	staleNames []string
}

// selectBackups counts a manifest that is corrupt or gone with the next later one of its source. If
// that keeps it, the prune fails. A backup of an undropped table also counts for its former ids.
func (p *pruner) selectBackups(ctx context.Context, manifests []storedManifest, keptCount int) error {
	counts, laterTableIDs := map[backupGroup]int{}, map[string]uint64{}
	p.formerGroups, p.hasKeptCursor = map[backupGroup][]backupGroup{}, map[backupGroup]bool{}
	for _, stored := range slices.Backward(manifests) {
		manifest, err := readManifest(ctx, p.store, stored.Object)
		if err == nil {
			laterTableIDs[stored.source] = manifest.Table.Id
		} else if code := rpc.GetCode(err); code != rpc.CodeCorrupt && code != rpc.CodeNotFound {
			return newUnknownFilesError(err)
		}
		group := backupGroup{stored.source, laterTableIDs[stored.source]}
		p.groups[stored.id] = group
		for _, formerID := range manifest.GetTable().GetFormerIds() {
			former := backupGroup{stored.source, formerID}
			if counts[former]++; !slices.Contains(p.formerGroups[group], former) {
				p.formerGroups[group] = append(p.formerGroups[group], former)
			}
		}
		if counts[group]++; counts[group] > keptCount {
			p.expired = append(p.expired, stored)
		} else {
			p.oldestKept[group] = stored
			if err != nil {
				p.hasKeptCursor[group] = true
			} else if _, hasCursor := getCursor(manifest); hasCursor {
				p.hasKeptCursor[group] = true
			}
		}
	}
	return nil
}

func newUnknownFilesError(err error) error {
	return fmt.Errorf("%w; nothing was deleted, because the files of that backup are unknown", err)
}

// isKept reports whether the prune relies on the backup with id.
func (p *pruner) isKept(id string) bool {
	_, isCounted := p.groups[id]
	return isCounted && !slices.ContainsFunc(p.expired, func(expired storedManifest) bool { return expired.id == id })
}

// isAbandoned reports whether the command of the claim with id has ended, and a later backup of its source is complete.
func (p *pruner) isAbandoned(id string, claims []objectstore.Object) bool {
	source := idPattern.FindStringSubmatch(id)[1]
	for completeID, group := range p.groups {
		if group.source == source && completeID > id {
			return slices.ContainsFunc(claims, func(object objectstore.Object) bool { return object.Name == stopMarkerPrefix+id })
		}
	}
	return false
}

// findGarbage fails if a kept backup is unreadable or lacks a file. A backup that completes
// meanwhile has its claim read first, or its manifest later.
func (p *pruner) findGarbage(ctx context.Context) (found garbage, _ error) {
	claims, err := listObjects(ctx, p.store, runningDirectory)
	if err != nil {
		return found, err
	}
	isClaimed := map[string]bool{}
	for _, object := range claims {
		name, isMarker := strings.CutPrefix(getFinalName(object.Name), stopMarkerPrefix)
		if id := path.Base(name); !idPattern.MatchString(id) {
			continue
		} else if time.Since(object.ModificationTime) >= claimTimeout || p.isAbandoned(id, claims) {
			found.staleNames = append(found.staleNames, object.Name)
		} else if !isMarker && name == object.Name {
			files, err := p.readFiles(ctx, object)
			if err != nil {
				return found, err
			}
			for _, file := range files {
				isClaimed[file.ObjectName] = true
			}
		}
	}
	manifests, err := listManifests(ctx, p.store, completeDirectory)
	if err != nil {
		return found, err
	}
	if found.inventory, err = readInventory(ctx, p.store, p.listName); err != nil {
		return found, err
	}
	for id := range p.groups {
		if p.isKept(id) && !slices.ContainsFunc(manifests, func(stored storedManifest) bool { return stored.id == id }) {
			return found, fmt.Errorf("nothing was deleted, because the kept backup %s is no longer listed", id)
		}
	}
	bestStates := map[string]copyState{}
	found.keptFiles = map[string]backupfile.File{}
	for _, stored := range slices.Backward(manifests) {
		if slices.ContainsFunc(p.expired, func(expired storedManifest) bool { return expired.id == stored.id }) {
			continue
		}
		files, err := p.readFiles(ctx, stored.Object)
		if err != nil {
			return found, err
		}
		for _, file := range files {
			found.keptFiles[file.ObjectName] = file
			if bestStates[file.ObjectName] = found.inventory.findCopy(file).state; bestStates[file.ObjectName] == copyCondemned {
				return found, fmt.Errorf("nothing was deleted, because files of %s %s", stored.Name, condemnedCause)
			} else if bestStates[file.ObjectName] < copyArchived {
				return found, fmt.Errorf("nothing was deleted, because files of %s are missing or have another size; delete that object to give up its backup", stored.Name)
			}
		}
	}
	found.files, found.staleNames = selectUnneededObjects(found.inventory, isClaimed, bestStates), append(found.staleNames, found.inventory.finishedLists...)
	found.sparedFiles = selectUnneededObjects(found.inventory, nil, bestStates)
	for name := range found.files {
		delete(found.sparedFiles, name)
	}
	return found, nil
}

// selectUnneededObjects takes the state of the best copy of each file of the kept backups.
// It also selects the other copies of such a file that are in a worse state.
func selectUnneededObjects(stored *inventory, isClaimed map[string]bool, bestStates map[string]copyState) map[string]objectstore.Object {
	unneeded := map[string]objectstore.Object{}
	for fileName, copies := range stored.copies {
		for _, candidate := range copies {
			if bestState, isKept := bestStates[fileName]; !isClaimed[fileName] && (!isKept || candidate.state < bestState) {
				unneeded[candidate.Name] = candidate.Object
			}
		}
	}
	for fileName, objects := range stored.temporaryObjects {
		for _, object := range objects {
			if !isClaimed[fileName] {
				unneeded[object.Name] = object
			}
		}
	}
	return unneeded
}

// readFiles returns no file if the manifest has been deleted, unless it is that of a kept backup.
func (p *pruner) readFiles(ctx context.Context, object objectstore.Object) ([]backupfile.File, error) {
	manifest, err := readManifest(ctx, p.store, object)
	if rpc.GetCode(err) == rpc.CodeNotFound && !p.isKept(strings.TrimPrefix(object.Name, completeDirectory)) {
		return nil, nil
	} else if err != nil {
		return nil, newUnknownFilesError(err)
	}
	return listFiles(manifest), nil
}

// verifyReplacements ensures that no restorable backup gives way to a damaged one. It reads
// the files of the oldest kept backup that an expired one lacks, so regular prunes read each
// file once. It also reads each kept file of which plan deletes another copy.
func (p *pruner) verifyReplacements(ctx context.Context, plan garbage) error {
	stored := plan.inventory
	copies := stored.selectCopies(slices.DeleteFunc(slices.Collect(maps.Values(plan.keptFiles)), func(file backupfile.File) bool {
		return stored.findCopy(file).state == copyArchived || !slices.ContainsFunc(stored.copies[file.ObjectName], func(other storedCopy) bool {
			_, isDeleted := plan.files[other.Name]
			return isDeleted
		})
	}))
	for group, kept := range p.oldestKept {
		expiredCount, expiredCounts := 0, map[string]int{}
		for _, expired := range p.expired {
			if p.groups[expired.id] == group || slices.Contains(p.formerGroups[group], p.groups[expired.id]) {
				files, _ := p.readFiles(ctx, expired.Object) // Without them, every file is verified.
				expiredCount++
				for _, file := range files {
					expiredCounts[file.ObjectName]++
				}
			}
		}
		files, err := p.readFiles(ctx, kept.Object)
		if err != nil {
			return err
		}
		copies = append(copies, stored.selectCopies(slices.DeleteFunc(files, func(file backupfile.File) bool {
			return expiredCounts[file.ObjectName] == expiredCount || stored.findCopy(file).state == copyArchived
		}))...)
	}
	return verifyCopies(ctx, p.store, copies, &Progress{})
}

func (p *pruner) deleteObjects(ctx context.Context, objects []objectstore.Object) error {
	return visitConcurrently(ctx, deletionConcurrency, objects, func(ctx context.Context, object objectstore.Object) error {
		return deleteObject(ctx, p.store, object.Name)
	})
}

func (p *pruner) listExpiredObjects() (objects []objectstore.Object) {
	for _, stored := range p.expired {
		objects = append(objects, stored.Object)
	}
	return objects
}

// condemnFiles writes the deletion list. The location may be full, so after a failed attempt it
// deletes the expired manifests and the unneeded segments, which need no list.
func (p *pruner) condemnFiles(ctx context.Context, plan garbage, segments []objectstore.Object) error {
	names := slices.Collect(maps.Keys(plan.files))
	err := putChecksummed(ctx, p.store, p.listName, encodeDeletionList(names))
	if err == nil {
		return nil
	}
	if rpc.GetCode(err) == rpc.CodeUnavailable {
		if _, err = p.findGarbage(ctx); err == nil { // The kept backups are still complete.
			err = p.deleteObjects(ctx, append(p.listExpiredObjects(), segments...))
		}
		if err != nil {
			return err
		}
	}
	return writeDeletionList(ctx, p.store, p.listName, names)
}

// deleteGarbage condemns the files of plan, and deletes those that are still garbage then.
func (p *pruner) deleteGarbage(ctx context.Context, plan garbage, segments []objectstore.Object) (garbage, error) {
	err := p.condemnFiles(ctx, plan, segments)
	var confirmed garbage
	if err == nil {
		confirmed, err = p.findGarbage(ctx)
	}
	if err == nil {
		err = p.deleteObjects(ctx, p.listExpiredObjects())
	}
	if err != nil { // No deletion of a file was sent.
		runCleanup(ctx, func(ctx context.Context) error { return deleteObject(ctx, p.store, p.listName) })
		return plan, err
	}
	var fileNames []string
	for name := range plan.files {
		if _, isGarbage := confirmed.files[name]; isGarbage {
			fileNames = append(fileNames, name)
		} else {
			delete(plan.files, name)
		}
	}
	// After a failure the list stays, because a deletion without a reply may still happen.
	for _, names := range [][]string{fileNames, append(confirmed.staleNames, p.listName)} {
		err := visitConcurrently(ctx, deletionConcurrency, names, func(ctx context.Context, name string) error { return deleteObject(ctx, p.store, name) })
		if err != nil {
			return plan, err
		}
	}
	return plan, nil
}
