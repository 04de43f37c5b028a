// Package timezone reads the zones that users name: those of the IANA database, and fixed UTC offsets.
package timezone

import (
	"fmt"
	"path"
	"regexp"
	"strconv"
	"sync"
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
	return chooseLocalOffset(localSeconds, func(unixSeconds int64) int64 { return FindOffset(unixSeconds, location) })
}

func chooseLocalOffset(localSeconds int64, findOffset func(unixSeconds int64) int64) int64 {
	if after := findOffset(localSeconds + 86400); findOffset(localSeconds-after) == after {
		return after
	}
	return findOffset(localSeconds - 86400)
}

// A Zone is a location with its rules.
type Zone struct {
	Location *time.Location
	Rules    *Rules
}

// zones holds a Zone by the name of its location.
var zones sync.Map

// LoadZone is LoadLocation, but returns the same result for a zone until the process ends, also if the host's database changes.
func LoadZone(name string) (Zone, error) {
	zone, isLoaded := zones.Load(name)
	if !isLoaded {
		if name != "" && path.Clean(name) != name { // Other paths of one file would fill zones without limit.
			return Zone{}, fmt.Errorf("time zone is %.64q, expected a name such as Europe/Berlin", name)
		}
		location, err := LoadLocation(name)
		if err != nil {
			return Zone{}, err
		}
		zone, _ = zones.LoadOrStore(location.String(), Zone{location, NewRules(location)})
	}
	return zone.(Zone), nil
}
