package region

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// A region is sampled in at most maxSectionCount sections of about minSectionBytes or more.
	maxSectionCount, minSectionBytes = 8, 256 << 10
	// fileSectionCount bounds the error of a section to a few percent of the region.
	fileSectionCount = 64
)

// SampleKeys divides keys, which the region must contain, into sections of about equal
// size. It reads no row from a file, so deleted and overwritten cells count until they
// are compacted. The result is valid until Release.
func (v *View) SampleKeys(keys row.Range) ([]row.KeySample, error) {
	if v.sources == nil {
		return nil, fmt.Errorf("sample region %d: %w", v.region.id, ErrClosed)
	}
	samples := v.sources.active.table.SampleKeys(keys)
	if frozen := v.sources.frozen; frozen != nil {
		samples = append(samples, frozen.table.SampleKeys(keys)...)
	}
	for _, listed := range v.sources.files {
		fileSamples, err := listed.reader.SampleKeys(keys, fileSectionCount)
		if err != nil {
			return nil, fmt.Errorf("sample region %d: %w", v.region.id, err)
		}
		samples = append(samples, fileSamples...)
	}
	return combineSamples(keys, samples), nil
}

// combineSamples combines the samples of all sources. The last section ends at keys.End.
func combineSamples(keys row.Range, samples []row.KeySample) (combined []row.KeySample) {
	slices.SortFunc(samples, func(a, b row.KeySample) int { return bytes.Compare(a.EndKey, b.EndKey) })
	var remainingBytes, sectionBytes uint64
	for _, sample := range samples {
		remainingBytes += sample.Bytes
	}
	remainingCount := min(remainingBytes/minSectionBytes, maxSectionCount)
	for _, sample := range samples {
		sectionBytes += sample.Bytes
		if remainingCount > 1 && sectionBytes >= remainingBytes/remainingCount && keys.Contains(sample.EndKey) && !bytes.Equal(sample.EndKey, keys.Start) {
			combined = append(combined, row.KeySample{EndKey: sample.EndKey, Bytes: sectionBytes})
			keys.Start, remainingBytes, remainingCount, sectionBytes = sample.EndKey, remainingBytes-sectionBytes, remainingCount-1, 0
		}
	}
	return append(combined, row.KeySample{EndKey: keys.End, Bytes: remainingBytes})
}
