package timeparse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Whatever Go reads in a layout, the pattern of that layout must read as the same time.
func FuzzPatternAgreesWithGoLayout(f *testing.F) {
	f.Add("%d%b%Y %I:%M%p %Z", "2024-02-29 14:30:00.25 -0330")
	f.Add("%Y-%j", "5 Mar 69 12:07 AM")
	f.Fuzz(func(t *testing.T, format, text string) {
		for _, options := range []Options{{Format: format, TimeZone: "Europe/Berlin"}, {TimeZone: format, IsIntervalEnd: true}} {
			if parser, err := NewParser(options); err == nil {
				parsed, err := parser.ParseTime(text)
				require.True(t, err != nil || !parsed.Later.Before(parsed.Earlier))
			}
		}
		for format, layout := range map[string]string{"%F %T %z": "2006-01-02 15:04:05 -0700", "%e %b %y %I:%M %p": "2 Jan 06 03:04 PM", "%Y%j": "2006002"} {
			compiled, err := compilePattern(format)
			require.NoError(t, err)
			expected, err := time.ParseInLocation(layout, text, time.UTC)
			if actual, _, _, isValid := compiled.parseText(text); err == nil && (isValid || expected.Format(layout) == text) {
				require.True(t, isValid && expected.Equal(actual), "%s: expected %v, actual %v", format, expected, actual)
			}
		}
	})
}
