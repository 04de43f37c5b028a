package pb

import "slices"

// GetLastAttributeChange returns nil if the table has no recorded change of its attributes.
func (t *Table) GetLastAttributeChange() *AttributeChange {
	if count := len(t.GetAttributeChanges()); count > 0 {
		return t.AttributeChanges[count-1]
	}
	return nil
}

// ReplayAttributeChanges applies the changes of later, a later record of the same table, that follow t, up to instant.
// If later's history has lost one of them, it returns the oldest change that is known to be no earlier than that one.
func (t *Table) ReplayAttributeChanges(later *Table, instant int64) (incomplete *AttributeChange) {
	appliedSequence := t.GetLastAttributeChange().GetSequence()
	for index, change := range later.GetAttributeChanges() {
		followsGap := index == 0 && change.Sequence > appliedSequence+1
		if !followsGap && (change.Sequence <= appliedSequence || change.UnixMicroseconds > instant) {
			continue
		}
		if followsGap || len(change.SetAttributes) == 0 {
			return change
		}
		if t.Attributes == nil {
			t.Attributes = map[string][]byte{}
		}
		for name, value := range change.SetAttributes {
			if t.Attributes[name] = value; len(value) == 0 {
				delete(t.Attributes, name)
			}
		}
	}
	return nil
}

// FindAttributeTime returns the time of the last recorded change that may have set the attribute with name, or zero.
func (t *Table) FindAttributeTime(name string) int64 {
	for index, change := range slices.Backward(t.GetAttributeChanges()) {
		followsGap := index == 0 && change.Sequence > 1
		if _, isSet := change.SetAttributes[name]; isSet || followsGap || len(change.SetAttributes) == 0 {
			return change.UnixMicroseconds
		}
	}
	return 0
}
