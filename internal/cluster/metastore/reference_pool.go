package metastore

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// PartOverheadBytes is the memory of a decoded part beyond its encoding. The others are that of a
// distinct file reference, and of a pointer to one.
const PartOverheadBytes, referenceOverheadBytes, pointerBytes = 1000, 350, 12

// EstimateSeparateBytes returns about the memory of partCount parts with encodedBytes, if they share no file reference.
func EstimateSeparateBytes(partCount, encodedBytes int) int {
	const minReferenceBytes = 80
	return partCount*PartOverheadBytes + encodedBytes + encodedBytes/minReferenceBytes*(referenceOverheadBytes+pointerBytes)
}

// referencePool lets the parts of a mirror share equal file references. Most files of a
// long history are in every snapshot. See journal/time-windows.md.
type referencePool struct {
	// references is keyed by the digest of the encoding. After splits, one file has thousands of distinct references.
	references map[[sha256.Size]byte]pooledReference
	buffer     []byte
	// memoryBytes is that of the added parts.
	memoryBytes int
}

type pooledReference struct {
	reference *pb.FileReference
	useCount  int
}

func (p *referencePool) computeKey(reference *pb.FileReference) (key [sha256.Size]byte, encodedBytes int) {
	p.buffer, _ = proto.MarshalOptions{Deterministic: true}.MarshalAppend(p.buffer[:0], reference) // It was decoded, so it is valid.
	return sha256.Sum256(p.buffer), len(p.buffer)
}

// addPart replaces the file references of part, which nothing else may use yet. It ignores the zero value.
func (p *referencePool) addPart(part SnapshotPart) {
	if p.references == nil {
		p.references = map[[sha256.Size]byte]pooledReference{}
	}
	files := part.GetManifest().GetFiles()
	for index, reference := range files {
		key, encodedBytes := p.computeKey(reference)
		pooled, isFound := p.references[key]
		if !isFound {
			pooled.reference = reference
			p.memoryBytes += referenceOverheadBytes + encodedBytes
		}
		pooled.useCount++
		p.references[key], files[index] = pooled, pooled.reference
	}
	p.memoryBytes += estimateUnsharedBytes(part)
}

// removePart undoes addPart.
func (p *referencePool) removePart(part SnapshotPart) {
	for _, reference := range part.GetManifest().GetFiles() {
		key, encodedBytes := p.computeKey(reference)
		pooled := p.references[key]
		if pooled.useCount--; pooled.useCount > 0 {
			p.references[key] = pooled
			continue
		}
		delete(p.references, key)
		p.memoryBytes -= referenceOverheadBytes + encodedBytes
	}
	p.memoryBytes -= estimateUnsharedBytes(part)
}

// estimateUnsharedBytes returns the memory of part without its file references.
func estimateUnsharedBytes(part SnapshotPart) int {
	if part.SnapshotPart == nil {
		return 0
	}
	memoryBytes := PartOverheadBytes + proto.Size(part.SnapshotPart)
	for _, reference := range part.GetManifest().GetFiles() {
		memoryBytes += pointerBytes - proto.Size(reference)
	}
	return memoryBytes
}
