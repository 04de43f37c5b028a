package memtable

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// SampleKeys divides the rows of keys into sections of random size. The result refers
// to the memtable's memory.
func (m *Memtable) SampleKeys(keys row.Range) (samples []row.KeySample) {
	const minSampleCount = 1024 // The standard error of the total is then about 3%.
	nodes, keysPerNode := m.rows.sampleNodes(minSampleCount)
	for _, sampled := range nodes {
		sample := row.KeySample{EndKey: sampled.getKey()}
		if !keys.Contains(sample.EndKey) {
			continue
		}
		for location := address(sampled.newestVersion.Load()); location != 0; location = m.getVersion(location).base {
			var delta row.Delta
			m.decodeVersion(m.getVersion(location), sample.EndKey, &delta)
			sample.Bytes += keysPerNode * uint64(delta.GetSize())
		}
		samples = append(samples, sample)
	}
	return samples
}
