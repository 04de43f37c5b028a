package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// faultyStore calls beforeCall before each operation, and fails with its error.
type faultyStore struct {
	objectstore.Store
	beforeCall func(operation, name string) error
}

func (s faultyStore) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	if err := s.beforeCall("put", name); err != nil {
		return err
	}
	return s.Store.PutObject(ctx, name, content, sizeBytes)
}

func (s faultyStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := s.beforeCall("open", name); err != nil {
		return nil, err
	}
	return s.Store.OpenObject(ctx, name)
}

func (s faultyStore) ListObjects(ctx context.Context, directory string) ([]objectstore.Object, error) {
	if err := s.beforeCall("list", directory); err != nil {
		return nil, err
	}
	return s.Store.ListObjects(ctx, directory)
}

func (s faultyStore) DeleteObject(ctx context.Context, name string) error {
	if err := s.beforeCall("delete", name); err != nil {
		return err
	}
	return s.Store.DeleteObject(ctx, name)
}

func (f fixture) listStates() (states []string) {
	backups, err := List(f.Context(), f.store)
	require.NoError(f, err)
	for _, info := range backups {
		states = append(states, info.State)
	}
	return states
}

// createUnreferencedFile leaves a copy of a live file that no backup lists.
func (f fixture) createUnreferencedFile() {
	f.createBackup()
	f.writeRows(0, 1, 10)
	require.NoError(f, f.store.DeleteObject(f.Context(), completeDirectory+f.createBackup().ID))
}

func TestLateDeletionRemovesNoFileOfABackup(t *testing.T) {
	for _, hasSecondPrune := range []bool{false, true} {
		runWithTable(t, func(f fixture) {
			f.createUnreferencedFile()
			var delayedNames []string
			_, err := Prune(f.Context(), faultyStore{f.store, func(operation, name string) error {
				if operation == "delete" && strings.HasPrefix(name, backupfile.Directory) {
					delayedNames = append(delayedNames, name)
					return rpc.Errorf(rpc.CodeOutcomeUnknown, "no reply")
				}
				return nil
			}}, 1, false)
			require.ErrorContains(f, err, "no reply")
			if hasSecondPrune {
				for range 2 {
					_, err := Prune(f.Context(), f.store, 1, false)
					require.NoError(f, err)
				}
				require.Empty(f, f.listObjects(runningDirectory))
			}
			startTime := time.Now()
			require.Equal(f, 1, f.createBackup().CopiedFileCount)
			require.Less(f, time.Since(startTime), 10*time.Second, "a backup does not wait for a prune")
			require.NoError(f, f.store.DeleteObject(f.Context(), delayedNames[0]))
			require.Equal(f, []string{"complete", "complete"}, f.listStates())
			require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{}))
		})
	}
}

func TestBackupThatIsFrozenBeforeItsManifestFailsIfAPruneTookItsFiles(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createUnreferencedFile()
		time.Sleep(time.Millisecond)
		_, err := Create(f.Context(), f.client, sourceName, faultyStore{f.store, func(operation, name string) (err error) {
			if operation == "put" && strings.HasPrefix(name, completeDirectory) {
				f.ageClaims()
				_, err = Prune(f.Context(), f.store, 1, false)
			}
			return err
		}}, Options{})
		require.ErrorContains(f, err, "a prune has taken 1 files")
		require.Equal(f, []string{"complete"}, f.listStates())
	})
}

func TestPruneKeepsAnOlderBackupIfAFileOfTheNewestHasAFlippedBit(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		isEarlier := map[string]bool{}
		for _, object := range f.listObjects(backupfile.Directory) {
			isEarlier[object.Name] = true
		}
		f.writeRows(0, 1, 10)
		f.createBackup()
		f.createBackup() // It shares the file that is damaged next.
		for _, object := range f.listObjects(backupfile.Directory) {
			if isEarlier[object.Name] {
				continue
			}
			path := filepath.Join(f.store.String(), object.Name)
			content, err := os.ReadFile(path)
			require.NoError(f, err)
			content[3] ^= 1
			require.NoError(f, os.WriteFile(path, content, 0o600))
			_, err = Prune(f.Context(), f.store, 1, false)
			require.ErrorContains(f, err, object.Name+" does not match its checksum")
			require.NoError(f, os.Remove(path))
		}
		require.Len(f, f.listObjects(completeDirectory), 3)
		require.Equal(f, 1, f.createBackup().CopiedFileCount)
		require.Equal(f, []string{"complete", "complete", "complete", "complete"}, f.listStates(), "the new copy serves the earlier backups too")
	})
}

// archivingStore lists the objects in isArchived as archived, and refuses to read them.
type archivingStore struct {
	objectstore.Store
	isArchived map[string]bool
}

func (s archivingStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.isArchived[name] {
		return nil, rpc.Errorf(rpc.CodeInvalid, "InvalidObjectState")
	}
	return s.Store.OpenObject(ctx, name)
}

func (s archivingStore) ListObjects(ctx context.Context, directory string) ([]objectstore.Object, error) {
	objects, err := s.Store.ListObjects(ctx, directory)
	for index, object := range objects {
		objects[index].IsArchived = s.isArchived[object.Name]
	}
	return objects, err
}

func TestBackupReusesNoArchivedFile(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		archivedName := f.listObjects(backupfile.Directory)[0].Name
		f.store = archivingStore{f.store, map[string]bool{archivedName: true}}
		require.Equal(f, []string{"archived: 1 of its files must be retrieved before a restore"}, f.listStates())
		require.Equal(f, 1, f.createBackup().CopiedFileCount)
		pruned, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Equal(f, 1, pruned.FileCount, "the archived copy")
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{}))
	})
}

func TestEveryStorageOperationSurvivesAnOutageAndNoObjectIsRewritten(t *testing.T) {
	runWithTable(t, func(f fixture) {
		var mutex sync.Mutex
		outageEnds, writeCounts := map[string]time.Time{}, map[string]int{}
		f.store = faultyStore{f.store, func(operation, name string) error {
			mutex.Lock()
			defer mutex.Unlock()
			subject := operation + filepath.Dir(name)
			if outageEnds[subject].IsZero() {
				outageEnds[subject] = time.Now().Add(45 * time.Second)
			}
			if time.Now().Before(outageEnds[subject]) {
				return rpc.Errorf(rpc.CodeUnavailable, "SlowDown")
			}
			if operation == "put" {
				writeCounts[name]++
			}
			return nil
		}}
		f.createBackup()
		require.NoError(f, f.table.Compact(f.Context()))
		f.createBackup()
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{}))
		for name, writeCount := range writeCounts {
			require.Equal(f, 1, writeCount, name)
		}
	})
}

// damagingStore flips a bit in the first download of each object.
type damagingStore struct {
	objectstore.Store
	openedNames *sync.Map
}

func (s damagingStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	content, err := os.ReadFile(filepath.Join(s.String(), name))
	if _, wasOpened := s.openedNames.LoadOrStore(name, true); wasOpened || err != nil {
		return s.Store.OpenObject(ctx, name)
	}
	content[0] ^= 1
	return io.NopCloser(strings.NewReader(string(content))), nil
}

func TestRestoreRepeatsADamagedDownload(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		f.store = damagingStore{f.store, &sync.Map{}}
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{}))
	})
}
