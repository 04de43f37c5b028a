package region

import "github.com/kobalt-grid/regiondb/internal/protocol/columnar"

// CopyBlock implements merge.BlockOutput.
func (s *rowSink) CopyBlock(block *columnar.Block) (bool, error) {
	if s.rewriter != nil {
		return false, nil
	}
	if isAdded, err := s.AddBlock(block); !isAdded || err != nil {
		return false, err
	}
	s.hasRows = true
	// The block's bounds make the rewrite for expiry no later, and the last expiry no earlier.
	for index := 0; s.expiries != nil && index < len(block.Columns); index++ {
		family := s.expiries.schema.FindFamily(block.Columns[index].Family)
		s.expiries.addCell(family, block.MinTimestamp, 0)
		s.expiries.addCell(family, block.MaxTimestamp, 0)
	}
	s.paceBytes(len(block.GetEncoding()))
	return true, nil
}
