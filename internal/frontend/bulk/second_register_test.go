package bulk

import (
	"strings"
	"testing"
)

func TestSecondRegisterIsNoSecondOccurrence(t *testing.T) {
	const registers = "1729987200 m:a=1|1729987200 m:b=2|1729989000 m:a=3|1729989000 m:b=4"
	for _, testCase := range []struct {
		lines, expected string
		needsOption     bool
	}{
		{"02:00,1, 02:00,,2 02:30,3, 02:30,,4", registers, true},
		{"01:00,0, 02:00,1, 02:00,,2", "1729983600 m:a=0|1729987200 m:a=1|1729987200 m:b=2", true},
		{"01:00,0, 02:00,1, 02:00,1,2", "1729983600 m:a=0|1729987200 m:a=1|1729987200 m:a=1 m:b=2", true},
		{"02:30,3, 02:00,,2 02:30,,4", "1729989000 m:a=3|1729987200 m:b=2|1729989000 m:b=4", true},
		{"01:00,0, 02:00,1, 02:00,2,2", "1729983600 m:a=0|1729987200 m:a=1|1729990800 m:a=2 m:b=2", false},
		{"02:00,1, 02:00,, 02:30,, 02:30,1,", "1729987200 m:a=1|1729992600 m:a=1", false},
		{"01:30,1, 02:00,, 02:30,, 02:00,4, 02:30,5,", "1729985400 m:a=1|1729990800 m:a=4|1729992600 m:a=5", false},
		{"01:30,1, 02:00,4, 02:30,5, 02:00,,", "1729985400 m:a=1|1729987200 m:a=4|1729989000 m:a=5", false},
		{"02:00,, 02:00,2, 03:00,3,", "1729990800 m:a=2|1729994400 m:a=3", false},
	} {
		input := "t,a,b\n2024-10-27 " + strings.ReplaceAll(testCase.lines, " ", "\n2024-10-27 ")
		options := ImportOptions{KeyTemplate: "{t:unix}", TimeZone: "Europe/Berlin"}
		if testCase.needsOption {
			requireOutcome(t, input, options, "error: --ambiguous-time")
			options.AmbiguousTime = AmbiguousTimeEarlier
		}
		requireOutcome(t, input, options, testCase.expected)
	}
}
