package backup

import (
	"context"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	formatVersion = 3
	// In singleCopyFormatVersion, which is only read, a file has one copy, with id 0.
	singleCopyFormatVersion = 2
	// These hold manifests by id: those of complete backups, and the claims of the others.
	completeDirectory, runningDirectory = "backups/", "running/"
	// stopMarkerPrefix and an id name an empty object, which records that the command of that claim has ended.
	stopMarkerPrefix = runningDirectory + "stopped-"
	// StateIncomplete is the Info.State of a backup that runs or was interrupted.
	StateIncomplete = "incomplete"
)

// idPattern matches TIME-SOURCE, where SOURCE is CLUSTER-TABLE. Ids sort by time.
var idPattern = regexp.MustCompile(`^\d{8}T\d{6}\.\d{6}Z-([0-9a-f]{8}-(.+))$`)

func formatID(manifest *pb.BackupManifest) string {
	return time.UnixMicro(manifest.UnixMicroseconds).UTC().Format("20060102T150405.000000Z-") + formatSource(manifest.ClusterId, manifest.Table.GetName())
}

func formatSource(clusterID uint64, tableName string) string {
	return fmt.Sprintf("%08x-%s", uint32(clusterID), tableName)
}

// Info describes a backup.
type Info struct {
	// ID is empty for a backup of format version 1.
	ID    string    `json:"id"`
	Table string    `json:"table"`
	Time  time.Time `json:"time,omitzero"`
	// State is "complete", "incomplete", or "damaged: ", "condemned: ", "archived: " or "unreadable: " and the cause.
	State       string `json:"state"`
	RegionCount int    `json:"region_count"`
	FileCount   int    `json:"file_count"`
	// SizeBytes includes the files that other backups share.
	SizeBytes int64                   `json:"size_bytes"`
	Grants    map[string]client.Right `json:"-"`
	// List sets these to the first and the last instant to which the backup can be restored, if any.
	CoveredFrom  time.Time `json:"covered_from,omitzero"`
	CoveredUntil time.Time `json:"covered_until,omitzero"`
}

func describeBackup(manifest *pb.BackupManifest) Info {
	files := listFiles(manifest)
	return Info{
		ID: formatID(manifest), Table: manifest.Table.GetName(), Time: time.UnixMicro(manifest.UnixMicroseconds).UTC(), State: "complete",
		RegionCount: len(manifest.Parts), FileCount: len(files), SizeBytes: sumObjectSizes(files), Grants: decodeGrants(manifest.Table),
	}
}

func decodeGrants(table *pb.Table) map[string]client.Right {
	grants := map[string]client.Right{}
	for name, right := range table.GetGrants() {
		grants[name] = client.Right(strings.ToLower(strings.TrimPrefix(right.String(), "RIGHT_")))
	}
	return grants
}

func listFiles(manifest *pb.BackupManifest) []backupfile.File {
	return backupfile.ListFiles(manifest.ClusterId, manifest.Parts...)
}

func sumObjectSizes(files []backupfile.File) (byteCount int64) {
	for _, file := range files {
		byteCount += file.GetObjectSize()
	}
	return byteCount
}

func writeManifest(ctx context.Context, store objectstore.Store, directory string, manifest *pb.BackupManifest) error {
	content, err := proto.Marshal(manifest)
	if err != nil {
		return err
	}
	return writeBytes(ctx, store, directory+formatID(manifest), content)
}

// storedManifest is the object of a manifest, with what its name says.
type storedManifest struct {
	objectstore.Object
	id, source, table string
}

// listManifests returns the manifests in directory, oldest first.
func listManifests(ctx context.Context, store objectstore.Store, directory string) (manifests []storedManifest, _ error) {
	objects, err := listObjects(ctx, store, directory)
	for _, object := range objects {
		if match := idPattern.FindStringSubmatch(path.Base(object.Name)); match != nil {
			manifests = append(manifests, storedManifest{object, match[0], match[1], match[2]})
		}
	}
	slices.SortFunc(manifests, func(a, b storedManifest) int { return strings.Compare(a.id, b.id) })
	return manifests, err
}

func readManifest(ctx context.Context, store objectstore.Store, stored objectstore.Object) (*pb.BackupManifest, error) {
	content, err := readBytes(ctx, store, stored)
	if err != nil {
		return nil, err
	}
	manifest := &pb.BackupManifest{}
	if err := proto.Unmarshal(content, manifest); err != nil {
		return nil, fmt.Errorf("decode %s: %w", stored.Name, err)
	}
	if manifest.FormatVersion != formatVersion && manifest.FormatVersion != singleCopyFormatVersion {
		return nil, fmt.Errorf("%s has format_version=%d, expected %d or %d", stored.Name, manifest.FormatVersion, singleCopyFormatVersion, formatVersion)
	}
	if manifest.Table.GetSchema() == nil || slices.ContainsFunc(manifest.Parts, func(part *pb.SnapshotPart) bool { return part.Manifest == nil }) {
		return nil, fmt.Errorf("%s lacks the schema or the files of a region", stored.Name)
	}
	return manifest, nil
}

// selectBackup returns the backup with id, or the newest one if id is a SOURCE. Without one, it returns the newest backup of
// tableName, or else of the only table in store.
func selectBackup(ctx context.Context, store objectstore.Store, id, tableName string) (*pb.BackupManifest, error) {
	manifests, err := listManifests(ctx, store, completeDirectory)
	if err != nil {
		return nil, err
	}
	hasTable := slices.ContainsFunc(manifests, func(stored storedManifest) bool { return stored.table == tableName })
	var selected storedManifest
	newestIDs := map[string]string{}
	for _, stored := range manifests {
		if stored.id == id || stored.source == id || id == "" && (stored.table == tableName || !hasTable) {
			selected, newestIDs[stored.source] = stored, stored.id
		}
	}
	switch {
	case len(newestIDs) > 1:
		return nil, fmt.Errorf("%v has backups of several tables or clusters; choose the latest state of one with --backup and one of: %s", store, strings.Join(slices.Sorted(maps.Keys(newestIDs)), " "))
	case len(newestIDs) == 1:
		return readManifest(ctx, store, selected.Object)
	case id != "":
		return nil, fmt.Errorf("%v has no complete backup with id %q", store, id)
	default:
		return nil, fmt.Errorf("%v has no complete backup", store)
	}
}

// List returns the complete backups in store, oldest first, and then the incomplete ones
// that no later backup has superseded.
func List(ctx context.Context, store objectstore.Store) ([]Info, error) {
	return listBackups(ctx, store, false)
}

// ListHolders is List with the superseded incomplete backups, whose files a prune may have spared.
func ListHolders(ctx context.Context, store objectstore.Store) ([]Info, error) {
	return listBackups(ctx, store, true)
}

func listBackups(ctx context.Context, store objectstore.Store, includesSuperseded bool) ([]Info, error) {
	if old, err := openVersion1(store); err != nil {
		return nil, err
	} else if old != nil {
		return []Info{old.describeBackup()}, nil
	}
	tree, err := listSegments(ctx, store)
	if err != nil {
		return nil, err
	}
	readableTree := tree.removeSegments(func(s *segment) bool { return s.IsArchived })
	var backups []Info
	newestIDs := map[string]string{}
	for _, directory := range []string{completeDirectory, runningDirectory} {
		manifests, err := listManifests(ctx, store, directory)
		if err != nil {
			return nil, err
		}
		// A backup writes its files before its manifest, so they are listed in the opposite order.
		var copies *inventory
		if directory == completeDirectory {
			copies, err = readInventory(ctx, store, "")
			if err != nil {
				return nil, err
			}
		}
		for _, stored := range manifests {
			if stored.id <= newestIDs[stored.source] && !includesSuperseded {
				continue
			}
			newestIDs[stored.source] = stored.id
			manifest, err := readManifest(ctx, store, stored.Object)
			if err == nil {
				backups = append(backups, describeBackup(manifest))
				firstTime, lastTime, isCovered := readableTree.findCoverage(manifest).getTimes()
				if directory == runningDirectory {
					backups[len(backups)-1].State = StateIncomplete
				} else if missing := copies.selectFilesBelow(copyCondemned, listFiles(manifest)); len(missing) > 0 {
					backups[len(backups)-1].State = fmt.Sprintf("damaged: %d of its files are missing or have another size", len(missing))
				} else if condemned := copies.selectFilesBelow(copyArchived, listFiles(manifest)); len(condemned) > 0 {
					backups[len(backups)-1].State = fmt.Sprintf("condemned: %d of its files %s", len(condemned), condemnedCause)
				} else if archived := copies.selectFilesBelow(copyUsable, listFiles(manifest)); len(archived) > 0 {
					backups[len(backups)-1].State = fmt.Sprintf("archived: %d of its files must be retrieved before a restore", len(archived))
				} else if _, storedTime, _ := tree.findCoverage(manifest).getTimes(); storedTime > max(lastTime, manifest.UnixMicroseconds) {
					backups[len(backups)-1].State = "archived: objects of " + segmentDirectory + " must be retrieved before a restore to an instant that it does not cover"
				}
				if isCovered && directory == completeDirectory {
					backups[len(backups)-1].CoveredFrom, backups[len(backups)-1].CoveredUntil = time.UnixMicro(firstTime).UTC(), time.UnixMicro(lastTime).UTC()
				}
			} else if rpc.GetCode(err) != rpc.CodeNotFound {
				backups = append(backups, Info{ID: stored.id, Table: stored.table, State: "unreadable: " + err.Error()})
			}
		}
	}
	if len(backups) == 0 {
		return nil, fmt.Errorf("%v has no backup", store)
	}
	return backups, nil
}
