package bulk

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
)

const chunkBytes = 256 << 10

func getMaxQueuedChunkCount() int { return 2 * getWorkerCount() }

// speculation parses one chunk of a file, in parallel with the chunks before it.
//
// It assumes that those leave the file's state unchanged. Its rows count only if that
// turns out true, and if it met no error, no warning and no change of that state.
// Otherwise the chunk is parsed again in order. So the result is always the sequential one.
type speculation struct {
	// The other fields belong to parser while it runs.
	parser sync.WaitGroup
	staged fileStager
	// isClean is set if staged has the chunk's rows under the state with changeCount.
	isClean     bool
	changeCount int
}

// chunkOpener returns a reader of one chunk.
type chunkOpener func(*recordMapper) rowReader

func (s *speculation) startParser(file *fileStager, openChunk chunkOpener) {
	staged, hasWarning := &s.staged, false
	if staged.stager == nil {
		staged.stager = &stager{info: file.info, startTime: file.startTime}
	}
	staged.result, staged.fileIndex, staged.hasMilliseconds = ImportResult{}, file.fileIndex, file.hasMilliseconds
	staged.mapper = file.mapper.cloneMapper(func(string) { hasWarning = true })
	staged.reader, s.changeCount = openChunk(staged.mapper), file.getChangeCount()
	s.parser.Go(func() {
		var err error
		// Long column names can make the rows of a chunk far larger than its text.
		for err == nil && staged.rows.GetPendingBytes()+staged.resolver.lines.GetPendingBytes() < spool.RunBytes/2 {
			err = staged.stageLine()
		}
		s.isClean = errors.Is(err, io.EOF) && !hasWarning && staged.getChangeCount() == s.changeCount
	})
}

// getChangeCount increases whenever a line changes how later ones are read.
func (f *fileStager) getChangeCount() int {
	count := f.mapper.getChangeCount()
	if reader, isCSV := f.reader.(*csvReader); isCSV {
		count += reader.numbers.getChangeCount()
	}
	return count
}

// takeRows reports false if the chunk must be parsed again.
func (f *fileStager) takeRows(parsed *speculation) (bool, error) {
	parsed.parser.Wait()
	if !parsed.isClean || parsed.changeCount != f.getChangeCount() {
		return false, nil
	}
	parsed.isClean = false
	f.result.addResult(parsed.staged.result)
	return true, errors.Join(f.rows.TakeRecords(&parsed.staged.rows), f.resolver.lines.TakeRecords(&parsed.staged.resolver.lines))
}

// chunkSource divides a file at the boundaries of its records.
type chunkSource interface {
	// readChunk returns about chunkBytes of records, or the last ones and an error such as io.EOF.
	readChunk() (_ chunkOpener, sizeBytes int, _ error)
}

type queuedChunk struct {
	speculation
	openChunk chunkOpener
}

func (f *fileStager) stageChunks(source chunkSource) error {
	var queue []*queuedChunk
	var idle *queuedChunk
	for {
		chunk := cmp.Or(idle, &queuedChunk{})
		openChunk, sizeBytes, readErr := source.readChunk()
		chunk.openChunk, queue, idle = openChunk, append(queue, chunk), nil
		// A chunk with a huge record is the only one in memory, and is parsed once.
		maxCount := 0
		if sizeBytes < 4*chunkBytes && readErr == nil {
			maxCount = getMaxQueuedChunkCount()
			chunk.startParser(f, openChunk)
		}
		for ; len(queue) > maxCount; queue = slices.Delete(queue, 0, 1) {
			isTaken, err := f.takeRows(&queue[0].speculation)
			if isTaken {
				idle = queue[0]
			} else {
				err = f.stageLines(queue[0].openChunk(f.mapper))
			}
			if err != nil {
				return err
			}
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		} else if err := cmp.Or(readErr, f.ctx.Err()); err != nil {
			return err
		}
	}
}
