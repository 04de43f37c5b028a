package server_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const (
	journalMountPoint    = "/journal"
	journalCapacityBytes = 64 << 20
)

// mountedFS has a second disk at journalMountPoint.
type mountedFS struct{ data, journal vfs.FS }

func (m mountedFS) selectDisk(path string) vfs.FS {
	if strings.HasPrefix(path, journalMountPoint) {
		return m.journal
	}
	return m.data
}

func (m mountedFS) CreateFile(path string) (vfs.File, error) {
	return m.selectDisk(path).CreateFile(path)
}
func (m mountedFS) OpenFile(path string) (vfs.File, error) { return m.selectDisk(path).OpenFile(path) }
func (m mountedFS) OpenReadOnlyFile(path string) (vfs.File, error) {
	return m.selectDisk(path).OpenReadOnlyFile(path)
}
func (m mountedFS) OpenUncachedFile(path string) (vfs.Reader, error) {
	return m.selectDisk(path).OpenUncachedFile(path)
}
func (m mountedFS) RemoveFile(path string) error { return m.selectDisk(path).RemoveFile(path) }
func (m mountedFS) RemoveLargeFile(path string) error {
	return m.selectDisk(path).RemoveLargeFile(path)
}
func (m mountedFS) RenameFile(path, newPath string) error {
	return m.selectDisk(path).RenameFile(path, newPath)
}
func (m mountedFS) CreateDirectory(path string) error {
	return m.selectDisk(path).CreateDirectory(path)
}
func (m mountedFS) ListDirectory(path string) ([]string, error) {
	return m.selectDisk(path).ListDirectory(path)
}
func (m mountedFS) SyncDirectory(path string) error { return m.selectDisk(path).SyncDirectory(path) }
func (m mountedFS) LockDirectory(path string) (io.Closer, error) {
	return m.selectDisk(path).LockDirectory(path)
}
func (m mountedFS) GetSpace(path string) (vfs.Space, error) { return m.selectDisk(path).GetSpace(path) }

// mountJournals gives each server a journal disk, which it stores in journals by the server's name.
func mountJournals(journals map[string]*memfs.FS) func(*server.Config) {
	return func(config *server.Config) {
		journal := memfs.New()
		journal.SetCapacity(journalCapacityBytes)
		journals[config.Record.Name] = journal
		config.FS, config.JournalDirectory = mountedFS{config.FS, journal}, journalMountPoint
	}
}

func TestFullJournalDisksAreNamedAndLoseNothing(t *testing.T) {
	for name, fullNames := range map[string][]string{"one": {"server-1"}, "all": {"server-1", "server-2", "server-3", "server-4"}} {
		t.Run(name, func(t *testing.T) {
			journals := map[string]*memfs.FS{}
			runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: mountJournals(journals)}, func(t *testing.T, f *fixture) {
				values := map[string]string{}
				// putRows returns the first error.
				putRows := func(count int) error {
					for range count {
						key, value := formatFillKey(len(values)), newRandomValue(fillValueBytes)
						if _, err := f.table.Mutate(t.Context(), newPut(key, value)); err != nil {
							return err
						}
						values[key] = value
						time.Sleep(50 * time.Millisecond)
					}
					return nil
				}
				require.NoError(t, putRows(50))
				for _, name := range fullNames {
					journals[name].SetCapacity(1)
				}
				time.Sleep(2 * time.Second)
				if err := putRows(400); len(fullNames) == 1 {
					require.NoError(t, err)
				} else {
					err = putRows(1) // The write that met the full disks has an unknown outcome.
					require.ErrorIs(t, err, client.ErrNoSpace)
					require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
					require.ErrorContains(t, err, "--journal-dir is full on server-")
				}
				require.Regexp(t, `server-1.*--journal-dir is full`, f.getStatus().Details)
				require.Equal(t, values[formatFillKey(0)], f.getValue(formatFillKey(0)))
				for _, name := range fullNames {
					journals[name].SetCapacity(journalCapacityBytes)
				}
				time.Sleep(time.Minute)
				require.NoError(t, putRows(50))
				for key, value := range values {
					require.Equal(t, value, f.getValue(key))
				}
				require.Regexp(t, `^healthy`, f.getStatus().Summary)
			})
		})
	}
}

func TestFullJournalsRefuseWritesThatLackThreeCopiesInTwoRacks(t *testing.T) {
	for name, test := range map[string]struct {
		racks, fullNames []string
		expected         string
	}{
		"second rack":  {[]string{"a", "a", "a", "b"}, []string{"server-4"}, "only one rack has space"},
		"two machines": {nil, []string{"server-3", "server-4"}, "fewer than 3 machines have space"},
	} {
		t.Run(name, func(t *testing.T) {
			journals := map[string]*memfs.FS{}
			runCluster(t, memcluster.Options{ServerCount: 4, Racks: test.racks, ConfigureServer: mountJournals(journals)}, func(t *testing.T, f *fixture) {
				for _, name := range test.fullNames {
					journals[name].SetCapacity(1)
				}
				time.Sleep(15 * time.Second)
				_, err := f.table.Mutate(t.Context(), newPut("key", "refused"))
				require.ErrorIs(t, err, client.ErrNoSpace)
				require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
				require.ErrorContains(t, err, test.expected)
				require.Contains(t, f.getStatus().Summary, "free disk space")

				for _, name := range test.fullNames {
					journals[name].SetCapacity(journalCapacityBytes)
				}
				time.Sleep(15 * time.Second)
				_, err = f.table.Mutate(t.Context(), newPut("key", "accepted"))
				require.NoError(t, err)
			})
		})
	}
}
