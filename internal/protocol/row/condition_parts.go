package row

import "fmt"

// maxDigestCount bounds the reads of a ConditionAllDigestsEqual.
const maxDigestCount = 4096

// AddDigest appends part, a ConditionDigestEquals, to a ConditionAllDigestsEqual.
func (c *Condition) AddDigest(part Condition) {
	c.Value = AppendBytes(AppendBytes(c.Value, part.Qualifier), part.Value)
}

// ListSelectionParts returns the conditions with HasSelection whose conjunction is c, or nil for a kind without a selection.
func (c *Condition) ListSelectionParts() (parts []Condition, _ error) {
	if c.HasSelection() {
		return []Condition{*c}, nil
	}
	if c.Kind != ConditionAllDigestsEqual {
		return nil, nil
	}
	decoder := NewDecoder(c.Value)
	for !decoder.IsEmpty() && len(parts) <= maxDigestCount {
		parts = append(parts, Condition{Kind: ConditionDigestEquals, Qualifier: decoder.ReadBytes(), Value: decoder.ReadBytes()})
	}
	if _, err := decoder.GetRest("digests"); err != nil {
		return nil, fmt.Errorf("condition: %w: %w", err, ErrInvalid)
	}
	return parts, validateSize("digest count", len(parts), 1, maxDigestCount)
}
