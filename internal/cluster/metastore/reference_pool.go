package metastore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// PartOverheadBytes is the memory of a decoded part beyond its encoding. The others are that of a
// distinct file reference, and of a pointer to one.
const PartOverheadBytes, referenceOverheadBytes, pointerBytes = 1000, 350, 12

// referencePool lets the parts of a mirror share equal file references. Most files of a
// long history are in every snapshot. See journal/time-windows.md.
type referencePool struct {
	// variants has the distinct references to each file.
	variants map[[2]uint64][]pooledReference
	// memoryBytes is that of the added parts.
	memoryBytes int
}

type pooledReference struct {
	reference *pb.FileReference
	useCount  int
}

func getPoolKey(reference *pb.FileReference) [2]uint64 {
	return [2]uint64{reference.File.GetIncarnation(), reference.File.GetNumber()}
}

// addPart replaces the file references of part, which nothing else may use yet. It ignores the zero value.
func (p *referencePool) addPart(part SnapshotPart) {
	if p.variants == nil {
		p.variants = map[[2]uint64][]pooledReference{}
	}
	files := part.GetManifest().GetFiles()
	for index, reference := range files {
		key := getPoolKey(reference)
		variants := p.variants[key]
		position := slices.IndexFunc(variants, func(variant pooledReference) bool { return proto.Equal(variant.reference, reference) })
		if position < 0 {
			position, variants = len(variants), append(variants, pooledReference{reference: reference})
			p.variants[key] = variants
			p.memoryBytes += referenceOverheadBytes + proto.Size(reference)
		}
		variants[position].useCount++
		files[index] = variants[position].reference
	}
	p.memoryBytes += estimateUnsharedBytes(part)
}

// removePart undoes addPart.
func (p *referencePool) removePart(part SnapshotPart) {
	for _, reference := range part.GetManifest().GetFiles() {
		key := getPoolKey(reference)
		variants := p.variants[key]
		position := slices.IndexFunc(variants, func(variant pooledReference) bool { return variant.reference == reference })
		if variants[position].useCount--; variants[position].useCount > 0 {
			continue
		}
		p.memoryBytes -= referenceOverheadBytes + proto.Size(reference)
		if p.variants[key] = slices.Delete(variants, position, position+1); len(variants) == 1 {
			delete(p.variants, key)
		}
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
