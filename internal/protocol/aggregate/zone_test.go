package aggregate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

func TestBoundQueryNeedsNoZoneDatabase(t *testing.T) {
	for name, expectedText := range map[string]string{"": "", "UTC": "UTC", "Etc/GMT-5": "UTC+05:00", "utc-3": "UTC-03:00", "Europe/Berlin": "Europe/Berlin" + timezone.RulesSeparator} {
		query := Query{Period: PeriodDay, TimeZone: name}
		_, err := query.BindZone()
		require.NoError(t, err)
		reference, _ := cutZoneName(query.TimeZone)
		require.Equal(t, expectedText, reference)
		_, err = timezone.LoadLocation(query.TimeZone)
		require.Equal(t, name == "Europe/Berlin", err != nil, "a server of 0.6.0 must refuse rules, and only those")
	}
	for _, name := range []string{"Local", "Europe//Berlin", "Mars/Olympus", "A" + timezone.RulesSeparator + "\x00"} {
		_, err := (&Query{Period: PeriodDay, TimeZone: name}).BindZone()
		require.ErrorIs(t, err, row.ErrInvalid, name)
	}
}

func TestPlanHasEachZonesRulesOnce(t *testing.T) {
	var keys []Operand
	for _, name := range []string{"Europe/Berlin", "America/Havana", "UTC+1"} {
		zone, err := timezone.LoadZone(name)
		require.NoError(t, err)
		keys = append(keys, Operand{Column: 1, Function: TimeExtract, Unit: UnitHour, TimeZone: zone.Rules.Text})
	}
	plan := &Plan{Select: Select{Schema: parseSchema(t, "{meter:3}#{time:unix}"), GroupKeys: slices.Repeat(keys, 500)}}
	encoding, err := plan.Encode()
	require.NoError(t, err)
	require.Less(t, len(encoding), 200_000)
	decoded, err := DecodePlan(encoding, nil)
	require.NoError(t, err)
	require.Equal(t, plan.GroupKeys, decoded.GroupKeys)
}

// The zone's last listed transition, to UTC-7 on 2022-11-30, is later than that of its recurring rule in that year.
func TestOffsetDoesNotDependOnTheOrderOfTimes(t *testing.T) {
	const transitionSeconds = 1669788000
	header := func(transitionCount, typeCount byte) string {
		return "TZif2" + string(make([]byte, 15+15)) + string([]byte{transitionCount, 0, 0, 0, typeCount, 0, 0, 0, 1})
	}
	data := header(0, 1) + "\x00\x00\x00\x00\x00\x00\x00" + header(1, 2) + "\x00\x00\x00\x00\x63\x86\xf1\x60\x01" +
		"\xff\xff\xab\xa0\x00\x00\xff\xff\x9d\x90\x00\x00\x00" + "\nMST7MDT,M3.2.0,M11.1.0\n"
	location, err := time.LoadLocationFromTZData("Absent/Juarez", []byte(data))
	require.NoError(t, err)
	hour := operand{Operand: Operand{Function: TimeExtract, Unit: UnitHour}}
	hour.rules, err = loadRules(timezone.NewRules(location).Text)
	require.NoError(t, err)
	for _, seconds := range []int64{transitionSeconds + 1e6, transitionSeconds - 1e6, transitionSeconds, transitionSeconds - 1} {
		require.EqualValues(t, time.Unix(seconds, 0).In(location).Hour(), hour.evaluateTime(seconds*1e6).GetInt64(), seconds)
	}
	start, _ := time.Unix(transitionSeconds+1e6, 0).In(location).ZoneBounds()
	require.Less(t, start.Unix(), int64(transitionSeconds), "the zone must have the start that ZoneBounds gets wrong")
}
