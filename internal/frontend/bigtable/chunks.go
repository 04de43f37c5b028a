package bigtable

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

const (
	// messageBytes is the size at which a message is sent. It is below sendQuotaBytes,
	// so that one message is encoded while another is written.
	messageBytes = 56 << 10
	// A message of up to maxCopiedMessageBytes waits for its caller in a buffer of its own size.
	maxCopiedMessageBytes = messageBytes / 2
	// largeRowBytes is the size above which a row may exceed gRPC's default limit
	// of 4 MiB per message.
	largeRowBytes = 3 << 20
	// maxRowBytes is the most that the official clients accept in one message.
	maxRowBytes = 255 << 20
	// maxChunkOverheadBytes bounds the tags, lengths and numbers of a chunk.
	maxChunkOverheadBytes = 48
	maxOneByteVarint      = 127
	// windowBytes holds a timestampField at any one-byte offset, which spares the bounds checks.
	windowBytes = 1<<8 + len(timestampField{})
)

// The tags of ReadRowsResponse.chunks and of the fields of a CellChunk. Encoding
// them directly spares the four allocations per cell of the generated types.
const (
	chunkTag     = 1<<3 | byte(protowire.BytesType)
	rowKeyTag    = 1<<3 | byte(protowire.BytesType)
	familyTag    = 2<<3 | byte(protowire.BytesType)
	qualifierTag = 3<<3 | byte(protowire.BytesType)
	timestampTag = 4<<3 | byte(protowire.VarintType)
	labelTag     = 5<<3 | byte(protowire.BytesType)
	valueTag     = 6<<3 | byte(protowire.BytesType)
	valueSizeTag = 7<<3 | byte(protowire.VarintType)
	commitTag    = 9<<3 | byte(protowire.VarintType)
	wrappedTag   = 1<<3 | byte(protowire.BytesType)
)

// chunkWriter packs rows into ReadRowsResponse messages.
type chunkWriter struct {
	*sendQueue
	// unsentLimit, unless it is zero, refuses the first message of a read whose connection exceeds its share of that many bytes.
	// Such reads would otherwise keep their reservations, and delay those of other connections.
	unsentLimit int64
	// refusal is set once rows have been dropped, so that no later row or position follows them.
	refusal error
	// chunks is the encoding of the next message.
	chunks []byte
	// timestampField encodes timestamp, which most cells of a row share.
	timestamp       int64
	timestampField  timestampField
	timestampLength byte
}

// timestampField has a fixed size, so that copying it takes no call.
type timestampField [16]byte

// measureChunks bounds the size of the chunks of a row.
func measureChunks(key []byte, cells []filter.Cell) int {
	rowBytes := len(key)
	for index := range cells {
		cell := &cells[index]
		rowBytes += len(cell.Family) + len(cell.Qualifier) + len(cell.Label) + len(cell.Value) + maxChunkOverheadBytes
	}
	return rowBytes
}

// writeRow adds a row of at least one cell. A row spans messages only if it is
// large, and never for the Go client, which rejects that.
func (w *chunkWriter) writeRow(key []byte, cells []filter.Cell, rowBytes int) error {
	if len(w.chunks)+rowBytes > messageBytes {
		if err := w.flushChunks(); err != nil {
			return err
		}
	}
	if rowBytes > largeRowBytes && !hasUserAgent(w.stream.Context(), goUserAgent) {
		return w.writeLargeRow(key, cells)
	}
	w.growChunks(rowBytes)
	for index := 0; index < len(cells); index += 1 + w.appendShortChunks(cells[index:]) {
		w.appendChunk(key, cells, index, 0, len(cells[index].Value))
	}
	return nil
}

// appendShortChunks is appendChunk for the usual cells after cells[0], which is encoded:
// short ones without a label, each in a new column of its family. It returns their number.
func (w *chunkWriter) appendShortChunks(cells []filter.Cell) (count int) {
	buffer, length := w.chunks[:cap(w.chunks)], len(w.chunks)
	for ; count+1 < len(cells); count++ {
		previous, cell := &cells[count], &cells[count+1]
		if len(cell.Qualifier)+len(cell.Value) > maxOneByteVarint-maxChunkOverheadBytes || len(buffer)-length < windowBytes ||
			cell.Label != "" || string(cell.Family) != string(previous.Family) || string(cell.Qualifier) == string(previous.Qualifier) {
			break
		}
		w.setTimestamp(cell.Timestamp)
		chunk, qualifierLength := (*[windowBytes]byte)(buffer[length:]), byte(len(cell.Qualifier))
		chunk[2], chunk[3], chunk[4], chunk[5] = qualifierTag, 2+qualifierLength, wrappedTag, qualifierLength
		end := byte(6 + copy(chunk[6:], cell.Qualifier))
		*(*timestampField)(chunk[end:]) = w.timestampField
		end += w.timestampLength
		chunk[end], chunk[end+1] = valueTag, byte(len(cell.Value))
		end += byte(2 + copy(chunk[end+2:], cell.Value))
		if count+2 == len(cells) {
			chunk[end], chunk[end+1], end = commitTag, 1, end+2
		}
		chunk[0], chunk[1] = chunkTag, end-2
		length += int(end)
	}
	w.chunks = w.chunks[:length]
	return count
}

func (w *chunkWriter) setTimestamp(timestamp int64) {
	if timestamp != w.timestamp { // A field that is absent means zero.
		w.timestamp, w.timestampField[0] = timestamp, timestampTag
		w.timestampLength = byte(1 + binary.PutUvarint(w.timestampField[1:], uint64(timestamp)))
	}
}

func (w *chunkWriter) growChunks(byteCount int) {
	if w.chunks == nil {
		w.chunks = getMessageBuffer(byteCount)
	}
	w.chunks = bytesutil.Grow(w.chunks, byteCount)
}

// writeLargeRow ends messages between cells, and splits only values that no
// message could hold.
func (w *chunkWriter) writeLargeRow(key []byte, cells []filter.Cell) error {
	for index := range cells {
		value := cells[index].Value
		for start, isLast := 0, false; !isLast; {
			end := start + chooseChunkLength(value[start:])
			w.growChunks(end - start)
			w.appendChunk(key, cells, index, start, end)
			start, isLast = end, end == len(value)
			if len(w.chunks) < messageBytes {
				continue
			}
			if err := w.flushChunks(); err != nil {
				return err
			}
		}
	}
	return nil
}

// chooseChunkLength returns how many bytes of value go into one chunk. The Node client
// decodes each chunk by itself, so none ends inside a UTF-8 sequence.
func chooseChunkLength(value []byte) int {
	if len(value) <= largeRowBytes {
		return len(value)
	}
	length := messageBytes
	for length > messageBytes-utf8.UTFMax && !utf8.RuneStart(value[length]) {
		length--
	}
	return length
}

// appendChunk encodes the bytes [start, end) of the value of cells[index]. It
// omits the key, family and qualifier that the previous chunk implies.
func (w *chunkWriter) appendChunk(key []byte, cells []filter.Cell, index, start, end int) {
	cell, chunks := &cells[index], binary.AppendUvarint(append(w.chunks, chunkTag), uint64(end-start))
	lengthOffset, bodyOffset := len(w.chunks)+1, len(chunks)
	// The Python client rejects a message that continues a row without its key.
	if index == 0 && start == 0 || len(w.chunks) == 0 {
		chunks = appendField(chunks, rowKeyTag, key)
	}
	if start == 0 {
		isNewFamily := index == 0 || string(cell.Family) != string(cells[index-1].Family)
		if isNewFamily {
			chunks = appendWrapped(chunks, familyTag, cell.Family)
		}
		if isNewFamily || string(cell.Qualifier) != string(cells[index-1].Qualifier) {
			chunks = appendWrapped(chunks, qualifierTag, cell.Qualifier)
		}
		w.setTimestamp(cell.Timestamp)
		chunks = append(chunks, w.timestampField[:w.timestampLength]...)
		if cell.Label != "" {
			chunks = protowire.AppendString(append(chunks, labelTag), cell.Label)
		}
	}
	chunks = bytesutil.Append(binary.AppendUvarint(append(chunks, valueTag), uint64(end-start)), cell.Value[start:end])
	if end < len(cell.Value) {
		chunks = protowire.AppendVarint(append(chunks, valueSizeTag), uint64(len(cell.Value)))
	} else if index == len(cells)-1 {
		chunks = append(chunks, commitTag, 1)
	}
	// The body's length replaces that of the value, and moves the body if it takes more bytes.
	bodyLength := uint64(len(chunks) - bodyOffset)
	if missingBytes := lengthOffset + protowire.SizeVarint(bodyLength) - bodyOffset; missingBytes > 0 {
		chunks = slices.Insert(chunks, bodyOffset, make([]byte, missingBytes)...)
	}
	binary.PutUvarint(chunks[lengthOffset:], bodyLength)
	w.chunks = chunks
}

// appendWrapped appends a field of type StringValue or BytesValue.
func appendWrapped(buffer []byte, tag byte, value []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, tag), uint64(1+protowire.SizeBytes(len(value))))
	return appendField(buffer, wrappedTag, value)
}

// appendField is small enough to be inlined, unlike protowire.AppendBytes.
func appendField(buffer []byte, tag byte, value []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, tag), uint64(len(value))), value...)
}

func (w *chunkWriter) flushChunks() error {
	if len(w.chunks) == 0 {
		return w.refusal
	}
	message := w.chunks
	w.chunks = nil
	if w.totalBytes == 0 && w.unsentLimit > 0 && pingconn.GetUnsentBytes(w.stream.Context()).ExceedsShare(w.unsentLimit) {
		w.refusal = errUnsentReplies
	}
	if w.refusal != nil {
		dropped := message // The pointer escapes, so message would be allocated for each call.
		putMessageBuffer(&dropped)
		return w.refusal
	}
	if len(message) <= maxCopiedMessageBytes {
		pooled := message
		message = append(make([]byte, 0, max(len(pooled), minPooledBytes)), pooled...)
		putMessageBuffer(&pooled)
	}
	return w.sendEncoded(message)
}

// sendAlone sends a message without chunks after the pending rows. The clients
// disagree on whether last_scanned_row_key precedes the chunks of its message.
func (w *chunkWriter) sendAlone(response *bigtablepb.ReadRowsResponse) error {
	if err := w.flushChunks(); err != nil {
		return err
	}
	defer w.beginWait()()
	return w.stream.SendMsg(response)
}
