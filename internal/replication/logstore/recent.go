package logstore

import "time"

const (
	// maxRecentBytes holds what the journal of a fully loaded server receives between two feeds of a standby.
	maxRecentBytes = 4 << 20
	// A group stays readable for between half of recentLifetime and twice that. Later checks of a copy test the disk.
	recentLifetime = time.Second
)

// recentBytes is a ring buffer with the end of the active file. It replaces the page cache that direct
// writes bypass, without which a takeover waits for the disk twice. See journal/failover-at-peak-load.md.
type recentBytes struct {
	file *journalFile
	// The byte at an offset in [startOffset, endOffset) of file is at that offset modulo len(ring).
	ring                   []byte
	startOffset, endOffset int64
	// The bytes from intervalOffset on were added since intervalStart.
	intervalOffset int64
	intervalStart  time.Time
}

// addGroup receives each synced group, which begins at offset of file.
func (r *recentBytes) addGroup(file *journalFile, offset int64, data []byte) {
	if r.ring == nil {
		r.ring = make([]byte, maxRecentBytes)
	}
	if now := time.Now(); file != r.file || offset == 0 || now.Sub(r.intervalStart) >= recentLifetime {
		r.file, r.startOffset, r.intervalOffset, r.intervalStart = file, offset, offset, now
	} else if now.Sub(r.intervalStart) >= recentLifetime/2 {
		r.startOffset, r.intervalOffset, r.intervalStart = r.intervalOffset, offset, now
	}
	r.endOffset = offset + int64(len(data))
	for data = data[max(len(data)-len(r.ring), 0):]; len(data) > 0; {
		data = data[copy(r.ring[(r.endOffset-int64(len(data)))%int64(len(r.ring)):], data):]
	}
}

// copyRange replaces buffer with the file range of source, and reports whether it could.
func (r *recentBytes) copyRange(buffer *[]byte, source extent) bool {
	ringBytes := int64(len(r.ring))
	if source.file != r.file || source.offset < max(r.startOffset, r.endOffset-ringBytes) || time.Since(r.intervalStart) >= recentLifetime {
		return false
	}
	start, sizeBytes := source.offset%ringBytes, source.endOffset-source.offset
	firstBytes := min(sizeBytes, ringBytes-start)
	*buffer = append(append((*buffer)[:0], r.ring[start:start+firstBytes]...), r.ring[:sizeBytes-firstBytes]...)
	return true
}
