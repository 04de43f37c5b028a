package columnar

import (
	"encoding/binary"
	"slices"
)

// windowRowCount is the most rows whose suffixes and cells are formatted together.
const windowRowCount = 64

// getMaxRecordBytes includes room for the stores that pass the end of a record.
func (s *rowSeries) getMaxRecordBytes() int {
	byteCount := 2*binary.MaxVarintLen32 + len(s.prefix) + 2*maxNumberBytes
	for index := range s.cells {
		byteCount += maxNumberBytes + len(s.cells[index].value)
	}
	return byteCount
}

// appendRecords stops after the record that reaches maxBytes. It returns the number of records.
func (s *rowSeries) appendRecords(buffer []byte, maxBytes int) (_ []byte, count int) {
	recordBytes := s.getMaxRecordBytes()
	for endBytes := len(buffer) + maxBytes; count < len(s.suffixes) && len(buffer) < endBytes; {
		windowCount, start := min(windowRowCount, len(s.suffixes)-count, (endBytes-len(buffer)-1)/recordBytes+1), count
		if s.isReverse {
			start = len(s.suffixes) - count - windowCount
		}
		buffer = slices.Grow(buffer, windowCount*recordBytes)
		buffer = buffer[:len(buffer)+s.putWindow(buffer[len(buffer):cap(buffer)], start, start+windowCount)]
		count += windowCount
	}
	return buffer, count
}

// recordRun is consecutive rows of a window whose keys differ only in the word at wordOffset of head.
type recordRun struct {
	// head is the key with its length. It has spare capacity for putHead.
	head       []byte
	wordOffset int
	// words and timestamps have the whole window, and index, step and count select the run.
	words              []uint64
	timestamps         []int64
	index, step, count int
}

// putWindow fills output with the records of the rows [start, end), and returns their length.
func (s *rowSeries) putWindow(output []byte, start, end int) (length int) {
	suffixes, cellCount := s.suffixes[start:end], len(s.cells)
	s.suffixWords = resizeSlice(s.suffixWords, len(suffixes))
	s.format.putWords(s.suffixWords, suffixes)
	s.head = append(binary.AppendUvarint(s.head[:0], uint64(len(s.prefix)+s.format.GetLength())), s.prefix...)
	s.head = slices.Grow(s.head, 2*maxNumberBytes)
	run := recordRun{wordOffset: len(s.head) + s.format.getWordOffset(), words: s.suffixWords, timestamps: s.timestamps[start:end], step: 1}
	if s.isReverse {
		run.index, run.step = len(suffixes)-1, -1
	}
	// If all values are words, all records have one length, and their cells are stored column by column.
	hasWords := wordCellBytes*cellCount < 0x80 && !slices.ContainsFunc(s.cells, func(cell seriesCell) bool { return cell.Format != wordFormat })
	hasShortCells, firstIndex := !hasWords && s.formatShortCells(start, end), run.index
	for remainingCount := len(suffixes); remainingCount > 0; remainingCount, run.index = remainingCount-run.count, run.index+run.count*run.step {
		run.head, run.count = s.format.AppendSuffix(s.head, uint64(suffixes[run.index])), s.format.countWordRun(suffixes, run.index, run.step, remainingCount)
		switch {
		case hasWords:
			length += run.putHeads(output[length:], wordCellBytes*cellCount)
		case hasShortCells:
			length += run.putShortRecords(output[length:], s.shortCells, cellCount)
		default:
			length += run.putRecords(output[length:], s.cells, start)
		}
	}
	if hasWords {
		putWordCells(output[len(run.head)+9:length], len(run.head)+9+wordCellBytes*cellCount, s.cells, start+firstIndex, run.step)
	}
	return length
}

// putHead stores the key and the timestamp of the row at index. They end 8 bytes after the length of head.
func (r *recordRun) putHead(record []byte, index int) {
	const chunkBytes = 16 // A copy of a larger array would be a call.
	for offset := 0; offset < len(r.head); offset += chunkBytes {
		*(*[chunkBytes]byte)(record[offset : offset+chunkBytes]) = [chunkBytes]byte(r.head[offset : offset+chunkBytes])
	}
	binary.LittleEndian.PutUint64(record[r.wordOffset:r.wordOffset+8], r.words[index])
	binary.LittleEndian.PutUint64(record[len(r.head):len(r.head)+8], uint64(r.timestamps[index]))
}

// putHeads stores records whose data has dataBytes, below 0x80, without that data. It returns their length.
func (r *recordRun) putHeads(output []byte, dataBytes int) (length int) {
	for count, index := r.count, r.index; count > 0; count, index = count-1, index+r.step {
		r.putHead(output[length:], index)
		output[length+len(r.head)+8] = byte(dataBytes)
		length += len(r.head) + 9 + dataBytes
	}
	return length
}

// putShortRecords takes cellCount cells for each row of the window, and returns the length of the records.
func (r *recordRun) putShortRecords(output []byte, cells []shortCell, cellCount int) (length int) {
	for count, index := r.count, r.index; count > 0; count, index = count-1, index+r.step {
		r.putHead(output[length:], index)
		dataStart, rowCells := length+len(r.head)+9, cells[index*cellCount:][:cellCount]
		length = dataStart
		for position := range rowCells {
			*(*shortCell)(output[length : length+len(shortCell{})]) = rowCells[position]
			length += 1 + int(rowCells[position][0]>>cellFlagBits)
		}
		if output[dataStart-1] = byte(length - dataStart); length-dataStart >= 0x80 {
			length = len(widenDataLength(output[:length], dataStart))
		}
	}
	return length
}

// putRecords takes the index in cells of the window's first row, and returns the length of the records.
func (r *recordRun) putRecords(output []byte, cells []seriesCell, start int) (length int) {
	for count, index := r.count, r.index; count > 0; count, index = count-1, index+r.step {
		r.putHead(output[length:], index)
		dataStart := length + len(r.head) + 9
		length = len(finishRecord(output[:dataStart+putCells(output[dataStart:], cells, start+index)], dataStart))
	}
	return length
}

const wordCellBytes = 9

var wordFormat = Format{Kind: KindInteger, Length: 8}

// putWordCells stores the cells of the rows from start on, at every multiple of stride in output. A pass takes four columns if it can.
func putWordCells(output []byte, stride int, cells []seriesCell, start, step int) {
	const groupBytes = 4 * wordCellBytes
	for ; len(cells) >= 4; output, cells = output[groupBytes:], cells[4:] {
		first := cells[0].numbers
		second, third, fourth := cells[1].numbers[:len(first)], cells[2].numbers[:len(first)], cells[3].numbers[:len(first)]
		for offset, index := 0, start; offset+groupBytes <= len(output); offset, index = offset+stride, index+step {
			group := (*[groupBytes]byte)(output[offset : offset+groupBytes])
			putWordCell(group[:], first[index])
			putWordCell(group[wordCellBytes:], second[index])
			putWordCell(group[2*wordCellBytes:], third[index])
			putWordCell(group[3*wordCellBytes:], fourth[index])
		}
	}
	for ; len(cells) > 0; output, cells = output[wordCellBytes:], cells[1:] {
		numbers := cells[0].numbers
		for offset, index := 0, start; offset+wordCellBytes <= len(output); offset, index = offset+stride, index+step {
			putWordCell(output[offset:offset+wordCellBytes], numbers[index])
		}
	}
}

func putWordCell(output []byte, number int64) {
	cell := (*[wordCellBytes]byte)(output)
	cell[0] = 8 << cellFlagBits
	binary.BigEndian.PutUint64(cell[1:], uint64(number))
}

// putCells fills data with the cells of the row at index, and returns their length.
func putCells(data []byte, cells []seriesCell, index int) (length int) {
	for position := range cells {
		switch cell := &cells[position]; cell.Kind {
		case KindInteger:
			output := (*[9]byte)(data[length:])
			output[0] = cell.Length << cellFlagBits
			binary.BigEndian.PutUint64(output[1:], uint64(cell.numbers[index])<<((64-8*cell.Length)&63))
			length += 1 + int(cell.Length)
		case KindBytes:
			length = len(append(binary.AppendUvarint(data[:length], uint64(len(cell.value))<<cellFlagBits), cell.value...))
		default:
			valueBytes := cell.putValue((*[maxNumberBytes - 1]byte)(data[length+1:]), cell.numbers[index])
			data[length] = byte(valueBytes) << cellFlagBits
			length += 1 + valueBytes
		}
	}
	return length
}

// finishRecord sets the length of the data that ends buffer, for which one byte precedes dataStart.
func finishRecord(buffer []byte, dataStart int) []byte {
	if len(buffer)-dataStart >= 0x80 {
		return widenDataLength(buffer, dataStart)
	}
	buffer[dataStart-1] = byte(len(buffer) - dataStart)
	return buffer
}

func widenDataLength(buffer []byte, dataStart int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, dataStart-1, dataStart, binary.AppendUvarint(length[:0], uint64(len(buffer)-dataStart))...)
}
