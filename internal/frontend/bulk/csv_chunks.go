package bulk

import (
	"bytes"
	"io"
	"slices"
)

// chunkedInput divides a CSV file at line ends, which may be inside quotes. So the
// speculation of a chunk counts only if the file's own reader ends a record at its start.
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
	speculation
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
	text := append(slices.Grow(chunk.text[:0], chunkBytes), c.incompleteLine...)
	for count := 0; len(text) < chunkBytes && c.err == nil; text = text[:len(text)+count] {
		count, c.err = c.source.Read(text[len(text):chunkBytes])
	}
	end := bytes.LastIndexByte(text, '\n') + 1
	if end == 0 || c.err != nil {
		end = len(text)
	}
	chunk.text, c.incompleteLine = text[:end], append(c.incompleteLine[:0], text[end:]...)
	chunk.precedingLineCount, chunk.lineCount = c.lineCount, bytes.Count(chunk.text, []byte("\n"))
	c.lineCount, c.queue = c.lineCount+chunk.lineCount, append(c.queue, chunk)
	return chunk
}

// takeCSVChunks takes the rows of speculative parses until reader must continue itself.
// reader must have returned a record.
func (f *fileStager) takeCSVChunks(reader *csvReader) error {
	input := reader.chunks
	for len(input.unread) == 0 && reader.parser.InputOffset() == input.suppliedBytes && !reader.input.usesCarriageReturn && f.ctx.Err() == nil {
		for len(input.queue) < getMaxQueuedChunkCount() && input.err == nil {
			if chunk := input.readChunk(); bytes.HasSuffix(chunk.text, []byte("\n")) {
				chunk.startParser(f, func(mapper *recordMapper) rowReader { return reader.cloneForChunk(chunk, mapper) })
			}
		}
		if len(input.queue) == 0 {
			break
		}
		chunk := input.queue[0]
		if isTaken, err := f.takeRows(&chunk.speculation); !isTaken || err != nil {
			return err
		}
		reader.skippedLineCount, reader.line = reader.skippedLineCount+chunk.lineCount, chunk.precedingLineCount+chunk.lineCount
		input.queue, input.idle = input.queue[1:], append(input.idle, chunk)
	}
	return nil
}
