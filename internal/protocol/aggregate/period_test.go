package aggregate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *Reducer) buildName(key []byte) ([]byte, error) {
	err := r.readQueryKey(key)
	r.evaluateGroupKeys()
	return appendGroupPrefix(nil, r.rowKeys), err
}

// The zones skip or repeat midnight, have offsets of half an hour, skip a day, or change within an hour.
func TestPeriodStartsWhereLocalLabelChanges(t *testing.T) {
	for zone, year := range map[string]int{
		"UTC": 2024, "Europe/Berlin": 2025, "America/Sao_Paulo": 2017, "America/Havana": 2020, "Australia/Adelaide": 2040, "Pacific/Apia": 2011,
		"Pacific/Chatham": 2026, "Australia/Lord_Howe": 2040,
	} {
		for period, layout := range map[Period]string{PeriodHour: "2006-01-02 15 -0700", PeriodDay: time.DateOnly, PeriodMonth: "2006-01"} {
			query := Query{PrefixLength: 2, Period: period, TimeZone: zone}
			location, err := query.BindZone()
			require.NoError(t, err)
			rules, err := loadRules(query.TimeZone)
			require.NoError(t, err)
			namer := NewReducer(&Plan{Query: &query})
			expectedStart := time.Date(year, 1, 1, 0, 0, 0, 0, location)
			for local := expectedStart; local.Year() <= year || local.YearDay() < 3; local = local.Add(15 * time.Minute) {
				if local.Format(layout) != expectedStart.Format(layout) {
					expectedStart = local
				}
				name, err := namer.buildName(fmt.Appendf(nil, "42#%d", local.UnixMilli()))
				require.NoError(t, err)
				keyPrefix, start, err := CutStartTime(name)
				require.NoError(t, err)
				if string(keyPrefix) != "42#" || !start.Equal(expectedStart) || period.findStart(rules, local.Unix()) != expectedStart.Unix() {
					t.Fatalf("%s of %v: prefix=%q, start=%v, expected %v", period, local, keyPrefix, start, expectedStart)
				}
			}
		}
	}
}

func TestIntervalEndCountsInPeriodOfItsInterval(t *testing.T) {
	for _, zone := range []string{"Europe/Berlin", "America/Havana", "UTC+05:30"} {
		for _, period := range []Period{PeriodHour, PeriodDay, PeriodMonth} {
			byStart, byEnd := Query{Period: period, TimeZone: zone}, Query{Period: period, TimeZone: zone, IsIntervalEnd: true}
			startNamer, endNamer := NewReducer(&Plan{Query: &byStart}), NewReducer(&Plan{Query: &byEnd})
			for start := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC); start.Year() == 2024; start = start.Add(15 * time.Minute) {
				expected, err := startNamer.buildName(fmt.Append(nil, start.Unix()))
				require.NoError(t, err)
				for _, end := range []int64{start.UnixMilli() + 1, start.Unix() + 900, 1000 * (start.Unix() + 900)} {
					actual, err := endNamer.buildName(fmt.Append(nil, end))
					require.NoError(t, err)
					require.Equal(t, expected, actual, "%s in %s: %d", period, zone, end)
				}
			}
		}
	}
}
