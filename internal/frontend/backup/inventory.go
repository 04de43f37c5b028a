package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// deletionListPrefix begins the name of the object in which a prune lists the copies that
// it may delete, or a backup those that it has replaced, one name to a line.
const deletionListPrefix = runningDirectory + "prune-"

func drawDeletionListName() string { return fmt.Sprintf("%s%016x", deletionListPrefix, rand.Uint64()) }

func writeDeletionList(ctx context.Context, store objectstore.Store, listName string, copyNames []string) error {
	return writeBytes(ctx, store, listName, encodeDeletionList(copyNames))
}

func encodeDeletionList(copyNames []string) []byte {
	var list strings.Builder
	for _, name := range copyNames {
		list.WriteString(name + "\n")
	}
	return []byte(list.String())
}

// copyState is ordered from the worst to the best.
type copyState int

const (
	// The zero value stands for no copy of the expected size.
	_ copyState = iota
	// copyCondemned is in a deletion list, so it can vanish at any time.
	copyCondemned
	copyArchived
	copyUsable
)

// storedCopy is one of the objects that hold a file.
type storedCopy struct {
	objectstore.Object
	id    uint64
	state copyState
}

// inventory is what a location holds of the files of its backups.
type inventory struct {
	// copies are keyed by the file's ObjectName.
	copies map[string][]storedCopy
	// temporaryObjects are what interrupted or running writes have left in a directory.
	temporaryObjects map[string][]objectstore.Object
	// finishedLists name no copy that still exists.
	finishedLists []string
}

// readInventory ignores the deletion list with ownListName. It reads the lists before the
// files, so a copy that a prune deletes meanwhile is either condemned or missing.
func readInventory(ctx context.Context, store objectstore.Store, ownListName string) (*inventory, error) {
	running, err := listObjects(ctx, store, runningDirectory)
	if err != nil {
		return nil, err
	}
	var listNames []string
	listNamesByCopy := map[string][]string{}
	for _, object := range running {
		if !strings.HasPrefix(object.Name, deletionListPrefix) || object.Name == ownListName {
			continue
		}
		var content []byte
		if object.SizeBytes != 1 { // An interrupted prune of release 0.3.0 left one byte.
			content, err = readBytes(ctx, store, object)
		}
		if err != nil && rpc.GetCode(err) != rpc.CodeNotFound {
			return nil, err
		}
		listNames = append(listNames, object.Name)
		for name := range bytes.FieldsSeq(content) {
			listNamesByCopy[string(name)] = append(listNamesByCopy[string(name)], object.Name)
		}
	}
	objects, err := listObjects(ctx, store, backupfile.Directory)
	found, isUnfinished := &inventory{copies: map[string][]storedCopy{}, temporaryObjects: map[string][]objectstore.Object{}}, map[string]bool{}
	for _, object := range objects {
		fileName, copyID, isCopy := backupfile.ParseCopyName(strings.TrimRight(getFinalName(object.Name), "0123456789"))
		if !isCopy {
			continue
		} else if getFinalName(object.Name) != object.Name {
			found.temporaryObjects[fileName] = append(found.temporaryObjects[fileName], object)
			continue
		}
		state := copyUsable
		if object.IsArchived {
			state = copyArchived
		}
		for _, listName := range listNamesByCopy[object.Name] {
			state, isUnfinished[listName] = copyCondemned, true
		}
		found.copies[fileName] = append(found.copies[fileName], storedCopy{object, copyID, state})
	}
	found.finishedLists = slices.DeleteFunc(listNames, func(name string) bool { return isUnfinished[name] })
	return found, err
}

// getFinalName removes the dot that begins the base name of a temporary object. Digits
// follow the final name.
func getFinalName(name string) string { return strings.Replace(name, "/.", "/", 1) }

func (i *inventory) removeCopies(copyNames []string) {
	for _, name := range copyNames {
		fileName, _, _ := backupfile.ParseCopyName(name)
		i.copies[fileName] = slices.DeleteFunc(i.copies[fileName], func(stored storedCopy) bool { return stored.Name == name })
	}
}

// findCopy returns the best copy of file, and the newest of equal ones.
func (i *inventory) findCopy(file backupfile.File) (best storedCopy) {
	for _, stored := range i.copies[file.ObjectName] {
		if stored.SizeBytes == file.GetObjectSize() && cmp.Or(cmp.Compare(stored.state, best.state), stored.ModificationTime.Compare(best.ModificationTime)) > 0 {
			best = stored
		}
	}
	return best
}

// selectFilesBelow returns the files whose best copy is worse than state.
func (i *inventory) selectFilesBelow(state copyState, files []backupfile.File) []backupfile.File {
	return slices.DeleteFunc(slices.Clone(files), func(file backupfile.File) bool { return i.findCopy(file).state >= state })
}

// selectCopies returns the best copy of each of files.
func (i *inventory) selectCopies(files []backupfile.File) (copies []backupfile.File) {
	for _, file := range files {
		copies = append(copies, file.SelectCopy(i.findCopy(file).id))
	}
	return copies
}
