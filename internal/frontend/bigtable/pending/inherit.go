package pending

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// predecessors are the files of the other processes that had the directory when this one started.
// A process that is draining or frozen still changes its file, so that is read until it ends.
type predecessors struct {
	files []*os.File
	// imported has the records that were copied from files.
	imported map[record]bool
}

func (p *predecessors) openFiles(directory, ownPath string) error {
	p.imported = map[record]bool{}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !strings.HasSuffix(path, fileSuffix) || path == ownPath {
			continue
		}
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			p.files = append(p.files, file)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *predecessors) closeFiles() (err error) {
	for _, file := range p.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// readRecords returns the records of file that have a digest.
func readRecords(file *os.File) (records []record, _ error) {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	for ; len(content) >= recordBytes; content = content[recordBytes:] {
		if stored := (*record)(content); stored.getDigest() != 0 {
			records = append(records, *stored)
		}
	}
	// The ids of a batch ascend.
	slices.SortFunc(records, func(a, b record) int { return slices.Compare(a[digestBytes:], b[digestBytes:]) })
	return records, err
}

func (t *Tracker) importRecords(records []record) error {
	for _, stored := range records {
		if stored.getID().IsZero() || t.predecessors.imported[stored] {
			continue
		}
		copied, err := t.file.allocateRecord(stored)
		if err != nil {
			return err
		}
		t.predecessors.imported[stored] = true
		if copied.isUnread() {
			t.putUnread(nil, copied)
		} else {
			t.addUnconfirmed([]*mappedRecord{copied})
		}
	}
	return nil
}

// importEndedFiles moves the records of the processes that have ended into this one's file.
func (t *Tracker) importEndedFiles() error {
	p := &t.predecessors
	for index, file := range slices.Backward(p.files) {
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
			continue
		}
		records, err := readRecords(file)
		if err := errors.Join(err, t.importRecords(records), t.file.syncRecords()); err != nil {
			return err
		}
		if err := os.Remove(file.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		p.files = slices.Delete(p.files, index, index+1)
		_ = file.Close() // It was only read.
	}
	if len(p.files) == 0 {
		p.imported = nil
	}
	return nil
}

// importLiveRecords copies the predecessors' records that writes may match. It waits
// for those that have no id yet.
func (t *Tracker) importLiveRecords(ctx context.Context, writes []*Write) error {
	for len(t.predecessors.files) > 0 {
		var digests []Digest
		for _, write := range writes {
			digests = append(digests, write.Digest, write.ExactDigest)
		}
		isComplete, err := t.tryImportLiveRecords(slices.Sorted(slices.Values(digests)))
		if err != nil {
			return fmt.Errorf("read the pending writes of another process: %w: %w", err, admission.ErrExhausted)
		}
		if isComplete || !t.awaitEvent(ctx, t.ticked) {
			break
		}
	}
	return nil
}

func (t *Tracker) tryImportLiveRecords(sortedDigests []Digest) (isComplete bool, _ error) {
	if err := t.importEndedFiles(); err != nil {
		return false, err
	}
	for _, file := range t.predecessors.files {
		records, err := readRecords(file)
		records = slices.DeleteFunc(records, func(stored record) bool {
			_, isEqual := slices.BinarySearch(sortedDigests, stored.getDigest())
			return !isEqual && !stored.isUnread()
		})
		if err != nil || slices.ContainsFunc(records, func(stored record) bool { return !stored.hasIssuedID() }) {
			return false, err
		}
		if err := t.importRecords(records); err != nil {
			return false, err
		}
	}
	return true, nil
}
