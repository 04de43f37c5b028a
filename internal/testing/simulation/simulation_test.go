package simulation_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/simulation"
)

const fixedSeedCount = 24

func TestFixedSeeds(t *testing.T) {
	for seed := range uint64(fixedSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulation.Run(t, simulation.Options{Seed: seed, LogOutput: io.Discard})
		})
	}
}

// TestOneSeed is the entry point of the script "run".
func TestOneSeed(t *testing.T) {
	text := os.Getenv("REGIONDB_SEED")
	if text == "" {
		t.Skip("REGIONDB_SEED is not set")
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err)
	// Logs are always formatted, so that printing them does not change the run.
	logOutput := io.Discard
	if os.Getenv(memcluster.LogVariable) != "" {
		logOutput = os.Stdout
	}
	faultNames := strings.FieldsFunc(os.Getenv("REGIONDB_FAULTS"), func(character rune) bool { return character == ',' })
	recorded := simulation.Run(t, simulation.Options{Seed: seed, LogOutput: logOutput, FaultNames: faultNames})
	digest := sha256.New()
	require.NoError(t, recorded.Write(digest))
	fmt.Printf("seed=%d operations=%d seconds=%.0f history=%.8x\n",
		seed, len(recorded.Operations), recorded.Operations[len(recorded.Operations)-1].Return.Seconds(), digest.Sum(nil))
}
