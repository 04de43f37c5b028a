package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

func TestIncreasesSurviveSilenceRestartAndReordering(t *testing.T) {
	answers := []map[string]driver.Counters{
		{"a": {driver.StartTime: 1, driver.ReadCount: 100, driver.RSSBytes: 5}, "b": {driver.ReadCount: 50}},
		{"a": {driver.StartTime: 1, driver.ReadCount: 110, driver.RSSBytes: 9}},
		{"a": {driver.StartTime: 1, driver.ReadCount: 109}},
		{"a": {driver.StartTime: 2, driver.ReadCount: 3, driver.RSSBytes: 1}, "b": {driver.ReadCount: 57}},
	}
	history, previous := make(History, len(answers)), map[string]driver.Counters{}
	for index := range history {
		history[index].At = time.Duration(index) * time.Second
		history[index].AddCounters(answers[index], previous)
	}
	require.Equal(t, driver.Counters{driver.ReadCount: 10}, history.GetIncreases(0, time.Second))
	require.Equal(t, driver.Counters{driver.ReadCount: 20}, history.GetIncreases(0, 3*time.Second))
	require.Equal(t, 9.0, history.GetPeakRSSBytes())
	history[1].Status.Servers = []driver.Server{{Name: "a"}}
	require.Equal(t, 3, history.CountMissingStatuses())
}
