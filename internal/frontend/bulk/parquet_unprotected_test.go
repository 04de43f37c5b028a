package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestFlippedBitInParquetPageWithoutChecksumIsRefused(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	_, _, err := parseInput(readParquetSample(t, "statistics"), ImportOptions{})
	require.NoError(t, err)
	_, _, err = parseInput(replaceParquetValue(t, 1002, 1002^1), ImportOptions{})
	openbug.RequireCorrect(t, err != nil, "a file in which one bit has turned 1002 into 1003 is imported")
}
