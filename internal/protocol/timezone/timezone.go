// Package timezone reads the zones that users name: those of the IANA database, and fixed UTC offsets.
package timezone

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const minOffsetSeconds, maxOffsetSeconds = -12 * 3600, 14 * 3600

var offsetPattern = regexp.MustCompile(`^(?i:UTC|GMT)?([-+−])(\d\d?)(?::?([0-5]\d))?$`)

// LoadLocation returns the zone of an IANA name, or of an offset such as UTC+1, +05:30 or -0500.
// A positive offset is east of Greenwich, as in ISO 8601. An empty name is UTC.
func LoadLocation(name string) (*time.Location, error) {
	match := offsetPattern.FindStringSubmatch(name)
	if match == nil {
		location, err := time.LoadLocation(name)
		if err != nil {
			return nil, fmt.Errorf("%w; expected a name such as Europe/Berlin, or an offset such as UTC+1", err)
		}
		return location, nil
	}
	hours, _ := strconv.Atoi(match[2])
	minutes, _ := strconv.Atoi(match[3]) // Absent minutes are 0.
	seconds := hours*3600 + minutes*60
	if match[1] != "+" {
		seconds = -seconds
	}
	if seconds < minOffsetSeconds || seconds > maxOffsetSeconds {
		return nil, fmt.Errorf("time zone %s is outside UTC-12 to UTC+14", name)
	}
	return time.FixedZone(FormatOffset(seconds), seconds), nil
}

// FormatOffset returns a name that LoadLocation reads, such as UTC+05:30.
func FormatOffset(seconds int) string {
	return "UTC" + time.Unix(0, 0).In(time.FixedZone("", seconds)).Format("-07:00")
}

// FindOffset returns the seconds by which location is ahead of UTC at a time.
func FindOffset(unixSeconds int64, location *time.Location) int64 {
	_, offset := time.Unix(unixSeconds, 0).In(location).Zone()
	return int64(offset)
}

// FindLocalOffset is FindOffset for a local time. As in PostgreSQL, a repeated time has the offset after the change, and a skipped time that before it.
func FindLocalOffset(localSeconds int64, location *time.Location) int64 {
	if after := FindOffset(localSeconds+86400, location); FindOffset(localSeconds-after, location) == after {
		return after
	}
	return FindOffset(localSeconds-86400, location)
}
