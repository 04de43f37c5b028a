package timeparse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLiteralOffsetIsAppliedOrRefused(t *testing.T) {
	for _, testCase := range []struct{ format, zone, text, expectedTime, expectedError string }{
		{"%F %R UTC+1", "UTC+1", "2024-07-05 14:30 UTC+1", "13:30", ""},
		{"%F %R GMT-5", "UTC-5", "2024-07-05 14:30 GMT-5", "19:30", ""},
		{"%F %R (UTC+05:30)", "UTC+5:30", "2024-07-05 14:30 (UTC+05:30)", "09:00", ""},
		{"%F %H:00-0330", "UTC-3:30", "2024-07-05 14:00-0330", "17:30", ""},
		{"%F %R UTC+0", "", "2024-07-05 14:30 UTC+0", "14:30", ""},
		{"%F %R UTC+00:00", "Europe/Berlin", "2024-07-05 14:30 UTC+00:00", "14:30", ""},
		{"%F %R UTC", "Europe/Berlin", "2024-07-05 14:30 UTC", "14:30", ""},
		{"%F-%H-%M-00", "Europe/Berlin", "2024-07-05-14-30-00", "12:30", ""},
		{"%F %H:00-24:00", "Europe/Berlin", "2024-07-05 14:00-24:00", "12:00", ""},
		{"%R - 20%y-%m-%d", "Europe/Berlin", "14:30 - 2024-07-05", "12:30", ""},
		{"%F %R GMT+530", "Asia/Kolkata", "2024-07-05 14:30 GMT+530", "09:00", ""},
		{"%F %R GMT+1000", "UTC+10", "2024-07-05 14:30 GMT+1000", "04:30", ""},
		{"%F-00:00:00", "Europe/Berlin", "2024-07-05-00:00:00", "22:00", ""},
		{"%Y%m%d-%H%M-00", "Europe/Berlin", "20240705-1430-00", "12:30", ""},
		{"%F %R:00 -0000", "Europe/Berlin", "", "", "expected --time-zone UTC-00:00 "},
		{"%F %R GMT+053000", "Asia/Kolkata", "", "", "expected an offset of hours and minutes"},
		{"%FT%T-00:00", "Europe/Berlin", "", "", "expected --time-zone UTC-00:00 "},
		{"%F %R UTC+3", "Europe/Istanbul", "2015-01-05 14:30 UTC+3", "11:30", ""},
		{"%Y%m%dT%H%M%S-05", "UTC", "", "", "expected --time-zone UTC-05:00 "},
		{"%F-05:00", "UTC", "", "", "expected --time-zone UTC-05:00 "},
		{"%F %R UTC+1", "", "", "", "expected --time-zone UTC+1:00 "},
		{"%F %R GMT-5", "UTC+5", "", "", "expected --time-zone UTC-5:00 "},
		{"%F %R UTC−5", "UTC", "", "", "expected --time-zone UTC-5:00 "},
		{"%FT%T+01:00", "Europe/Berlin", "", "", "expected --time-zone UTC+01:00 "},
		{"%FT%T-05", "America/New_York", "", "", "expected --time-zone UTC-05:00 "},
		{"%Y%m%d%H%M-0500", "UTC", "", "", "expected --time-zone UTC-05:00 "},
		{"%F %R %Z+1", "UTC+1", "", "", "neither %Z nor %z"},
	} {
		parser, err := NewParser(Options{Format: testCase.format, TimeZone: testCase.zone})
		if testCase.expectedError != "" {
			require.ErrorContains(t, err, testCase.expectedError, testCase.format)
			continue
		}
		require.NoError(t, err, testCase.format)
		parsed, err := parser.ParseTime(testCase.text)
		require.NoError(t, err, testCase.format)
		require.Equal(t, testCase.expectedTime+":00", parsed.Earlier.UTC().Format(time.TimeOnly), testCase.format)
	}
}

func TestDateOrderMustAgreeWithTheFormat(t *testing.T) {
	for format, expectedOrders := range map[string][2]bool{"%x %R": {false, true}, "%d.%m.%Y": {true, false}, "%F": {true, true}, "%b %d %Y": {true, true}} {
		for index, dateOrder := range []string{DayFirst, MonthFirst} {
			_, err := NewParser(Options{Format: format, DateOrder: dateOrder})
			require.Equal(t, expectedOrders[index], err == nil, "%s %s: %v", format, dateOrder, err)
		}
	}
}
