package bigtable

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
)

func TestChunksDecodeAtEveryLengthBoundary(t *testing.T) {
	random, stream := rand.New(rand.NewPCG(1, 0)), &recordingStream{}
	drawText := func() string {
		length := random.IntN(1 + random.IntN(140))
		if random.IntN(100) == 0 {
			length = []int{1 << 14, messageBytes, 3 * messageBytes}[random.IntN(3)] - length
		}
		return strings.Repeat(strconv.Itoa(random.IntN(10)), length)
	}
	writer := chunkWriter{sendQueue: newSendQueue(stream)}
	var expectedCells []readCell
	for rowIndex := range 1000 {
		var cells []filter.Cell
		cell := readCell{key: strconv.Itoa(rowIndex), family: "a"}
		for range 1 + random.IntN(12) {
			cell.label, cell.value = "", drawText()
			if random.IntN(8) > 0 {
				cell.qualifier = drawText()
			}
			switch random.IntN(8) {
			case 0:
				cell.family += "b"
			case 1:
				cell.label = "label"
			case 2:
				cell.timestamp = random.Int64() >> random.IntN(64)
			}
			expectedCells = append(expectedCells, cell)
			cells = append(cells, filter.Cell{Label: cell.label, Cell: client.Cell{
				Family: []byte(cell.family), Qualifier: []byte(cell.qualifier), Timestamp: cell.timestamp, Value: []byte(cell.value),
			}})
		}
		require.NoError(t, writer.writeRow([]byte(cell.key), cells, measureChunks([]byte(cell.key), cells)))
	}
	require.NoError(t, writer.flushChunks())
	require.Equal(t, expectedCells, decodeCells(stream.responses))
}
