package merge

import (
	"bytes"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// BlockOutput is an Output that takes whole blocks which Compact would not change.
type BlockOutput interface {
	// CopyBlock is Add for every row of block. All are plain and Complete. If it
	// reports false, it has taken none, and they follow through Add.
	CopyBlock(block *columnar.Block) (isCopied bool, err error)
}

// copyBlock passes on the block that begins with the row that the merger has started, unless
// another source, a range tombstone or the retention touches one of its rows.
func (c *compaction) copyBlock(m *merger) (isCopied bool, err error) {
	winner := m.winner
	if !winner.isInBatch() || winner.getEntry().index != 0 || m.isWinnerHidden() {
		return false, nil
	}
	output, takesBlocks := c.output.(BlockOutput)
	iterator, hasBlocks := winner.iterator.(BlockIterator)
	if !takesBlocks || !hasBlocks {
		return false, nil
	}
	block, index, entryCount := iterator.GetBlock()
	if block == nil || index != 0 || entryCount != block.GetCount() {
		return false, nil
	}
	c.lastKey = block.AppendKey(c.lastKey[:0], entryCount-1)
	runnerUpKey := m.getRunnerUpKey()
	if runnerUpKey != nil && bytes.Compare(runnerUpKey, c.lastKey) <= 0 || m.hasReached(c.lastKey, m.nextBoundary) || !c.keepsEveryRow(block) {
		return false, nil
	}
	if isCopied, err = output.CopyBlock(block); !isCopied || err != nil {
		return false, err
	}
	return true, m.moveWinner(iterator.SeekRow(entryCount))
}

// keepsEveryRow reports whether writeRow would pass each row of block unchanged, if no other input has it.
func (c *compaction) keepsEveryRow(block *columnar.Block) bool {
	retention := c.combiner.retention
	for index := range block.Columns {
		if !retention.getRule(block.Columns[index].Family).keepsVersion(0, block.MinTimestamp, retention.Now) {
			return false
		}
	}
	var states [columnar.MaxRowCount]int64
	block.DecodeStates(0, states[:block.GetCount()])
	return !slices.ContainsFunc(states[:block.GetCount()], func(state int64) bool {
		return !columnar.IsPlainState(state) || row.Flags(state)&row.Complete == 0
	})
}
