package bulk

import (
	"testing"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestTitleAsWideAsHeaderIsNoHeader(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	const input = "Report,March\nname,kwh\nA,1"
	requireOutcome(t, input, ImportOptions{HeaderLine: 2}, "A m:kwh=1")
	_, _, err := parseInput(input, ImportOptions{})
	openbug.RequireCorrect(t, err != nil, "an input with two possible headers was accepted")
}
