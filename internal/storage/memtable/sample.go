package memtable

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// SampleKeys divides the rows of keys into sections of random size. The result refers
// to the memtable's memory.
func (m *Memtable) SampleKeys(keys row.Range) (samples []row.KeySample) {
	const slotCount = 4096 // The standard error of a large part is then below 3%.
	nodes, keysPerNode := m.index.sampleNodes(&m.arena, slotCount)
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

// FindMiddleKey returns a key that about halves the keys, or nil if none does.
func (m *Memtable) FindMiddleKey() []byte {
	const slotCount = 512
	nodes, _ := m.index.sampleNodes(&m.arena, slotCount)
	if len(nodes) < 2 {
		return nil
	}
	return nodes[len(nodes)/2].getKey()
}
