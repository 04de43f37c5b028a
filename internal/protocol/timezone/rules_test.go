package timezone

import (
	"archive/zip"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadEmbeddedZones returns the zones of Go's own database, whose files end with a recurring rule as early as possible.
func loadEmbeddedZones(t *testing.T) (locations []*time.Location) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	archive, err := zip.OpenReader(strings.TrimSpace(string(root)) + "/lib/time/zoneinfo.zip")
	require.NoError(t, err)
	defer archive.Close()
	for _, file := range archive.File {
		reader, err := file.Open()
		require.NoError(t, err)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		location, err := time.LoadLocationFromTZData(file.Name, data)
		require.NoError(t, err)
		locations = append(locations, location)
	}
	return locations
}

func TestRulesHaveTheOffsetsOfEveryZone(t *testing.T) {
	random, maxBytes := rand.New(rand.NewPCG(1, 2)), 0
	for _, location := range loadEmbeddedZones(t) {
		rules, err := ParseRules(NewRules(location).Text)
		require.NoError(t, err, location)
		maxBytes = max(maxBytes, len(rules.Text))
		times := []int64{firstSeconds, cycleStartSeconds + cycleSeconds - 1, cycleStartSeconds + cycleSeconds, 253402300799}
		for seconds := int64(0); seconds < 2e9; seconds += 10 * 86400 {
			times = append(times, seconds)
		}
		for range 500 {
			times = append(times, random.Int64N(2e10)-4e9, random.Int64N(25e10))
		}
		for _, seconds := range times {
			offset, start, end := rules.FindSpan(seconds)
			for _, probe := range []int64{seconds, max(start, firstSeconds), min(end-1, 3e11)} {
				if FindOffset(probe, location) != offset || seconds < start || seconds >= end {
					t.Fatalf("%v has the offset %d from %d to %d for the time %d, expected %d at %d", location, offset, start, end, seconds, FindOffset(probe, location), probe)
				}
			}
		}
	}
	t.Log("the longest text has", maxBytes, "bytes")
}

func FuzzParseRules(f *testing.F) {
	berlin, err := LoadLocation("Europe/Berlin")
	require.NoError(f, err)
	_, encoding, _ := strings.Cut(NewRules(berlin).Text, RulesSeparator)
	f.Add(encoding, int64(1e11))
	f.Add("\x00\x00\x02\x02\x01", int64(0))
	f.Fuzz(func(t *testing.T, encoding string, microseconds int64) {
		if rules, err := ParseRules("A" + RulesSeparator + encoding); err == nil {
			offset, start, end := rules.FindSpan(microseconds / 1e6)
			require.True(t, isOffset(offset) && start <= microseconds/1e6 && microseconds/1e6 < end)
		}
	})
}

func BenchmarkNewRules(b *testing.B) {
	berlin, err := LoadLocation("Europe/Berlin")
	require.NoError(b, err)
	for b.Loop() {
		b.ReportMetric(float64(len(NewRules(berlin).Text)), "bytes")
	}
}
