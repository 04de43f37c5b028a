package bulk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
)

const csvChunkBytes = 256 << 10

// chunkedInput divides a CSV file at line ends, so that chunks are parsed in parallel.
//
// That parse is speculative: it assumes that the chunk starts at a record, and that the
// lines before it leave the reader's state unchanged. Its rows count only if both turn
// out true, and if it met no error, no warning and no change of that state. Otherwise
// the file's own reader parses the chunk again. So the result is always the sequential one.
type chunkedInput struct {
	source io.Reader
	// err ends the input after queue. incompleteLine follows the last chunk.
	err            error
	incompleteLine []byte
	lineCount      int
	queue, idle    []*csvChunk

	// Read has returned suppliedBytes, and not yet the rest of its chunk.
	suppliedBytes int64
	unread        []byte
}

type csvChunk struct {
	text                          []byte
	precedingLineCount, lineCount int

	// The other fields belong to parser while it runs.
	parser sync.WaitGroup
	staged fileStager
	// isClean is set if staged has the chunk's rows under the state with changeCount.
	isClean     bool
	changeCount int
}

// Read supplies the file's own reader, never beyond the end of a chunk.
func (c *chunkedInput) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		if len(c.queue) == 0 && c.readChunk() == nil {
			return 0, c.err
		}
		c.unread, c.queue = c.queue[0].text, c.queue[1:]
	}
	count := copy(buffer, c.unread)
	c.unread, c.suppliedBytes = c.unread[count:], c.suppliedBytes+int64(count)
	return count, nil
}

// readChunk returns the chunk that it has queued, or nil at the end of the input.
func (c *chunkedInput) readChunk() *csvChunk {
	if c.err != nil {
		return nil
	}
	chunk := &csvChunk{}
	if last := len(c.idle) - 1; last >= 0 {
		chunk, c.idle = c.idle[last], c.idle[:last]
	}
	text := append(slices.Grow(chunk.text[:0], csvChunkBytes), c.incompleteLine...)
	for count := 0; len(text) < csvChunkBytes && c.err == nil; text = text[:len(text)+count] {
		count, c.err = c.source.Read(text[len(text):csvChunkBytes])
	}
	end := bytes.LastIndexByte(text, '\n') + 1
	if end == 0 || c.err != nil {
		end = len(text)
	}
	chunk.text, c.incompleteLine = text[:end], append(c.incompleteLine[:0], text[end:]...)
	chunk.precedingLineCount, chunk.lineCount, chunk.isClean = c.lineCount, bytes.Count(chunk.text, []byte("\n")), false
	c.lineCount, c.queue = c.lineCount+chunk.lineCount, append(c.queue, chunk)
	return chunk
}

// stageChunks takes the rows of speculative parses until reader must continue itself.
// reader must have returned a record.
func (f *fileStager) stageChunks(reader *csvReader) error {
	input := reader.chunks
	for len(input.unread) == 0 && reader.parser.InputOffset() == input.suppliedBytes && !reader.input.usesCarriageReturn && f.ctx.Err() == nil {
		for len(input.queue) < 2*getWorkerCount() && input.err == nil {
			if chunk := input.readChunk(); bytes.HasSuffix(chunk.text, []byte("\n")) {
				chunk.startParser(f, reader)
			}
		}
		if len(input.queue) == 0 {
			break
		}
		chunk := input.queue[0]
		chunk.parser.Wait()
		if !chunk.isClean || chunk.changeCount != reader.getChangeCount() {
			break
		}
		f.result.addResult(chunk.staged.result)
		if err := errors.Join(f.rows.takeRecords(&chunk.staged.rows), f.resolver.lines.takeRecords(&chunk.staged.resolver.lines)); err != nil {
			return err
		}
		reader.skippedLineCount, reader.line = reader.skippedLineCount+chunk.lineCount, chunk.precedingLineCount+chunk.lineCount
		input.queue, input.idle = input.queue[1:], append(input.idle, chunk)
	}
	return nil
}

func (c *csvChunk) startParser(file *fileStager, reader *csvReader) {
	staged, hasWarning := &c.staged, false
	if staged.stager == nil {
		staged.stager = &stager{info: file.info, startTime: file.startTime}
	}
	speculative := reader.cloneForChunk(c, func(string) { hasWarning = true })
	staged.result, staged.fileIndex, staged.hasMilliseconds = ImportResult{}, file.fileIndex, file.hasMilliseconds
	staged.reader, staged.mapper, c.changeCount = speculative, speculative.mapper, reader.getChangeCount()
	c.parser.Go(func() {
		var err error
		// Long column names can make the rows of a chunk far larger than its text.
		for err == nil && len(staged.rows.pending.data)+len(staged.resolver.lines.pending.data) < spoolRunBytes/2 {
			err = staged.stageLine()
		}
		c.isClean = errors.Is(err, io.EOF) && !hasWarning && speculative.getChangeCount() == c.changeCount
	})
}
