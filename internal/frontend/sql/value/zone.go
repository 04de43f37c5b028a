package value

import (
	"regexp"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // The host may have no zone database.

	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

var (
	zoneNamePattern    = regexp.MustCompile(`^[A-Z][\w+-]*(/[A-Z][\w+-]*)+$`)
	posixOffsetPattern = regexp.MustCompile(`^(?i:UTC|GMT|<[-+]\d\d>)?([-+])(\d\d?(?::\d\d)?)$`)
	// locations caches FindLocation, whose valid arguments are a finite set.
	locations sync.Map
)

// FindLocation returns the zone of an IANA name or a POSIX offset: as in PostgreSQL, UTC+1 is
// west of Greenwich. timezone.LoadZone returns the result for its name.
//
// Abbreviations are refused, because CET is a fixed offset to PostgreSQL and has summer time elsewhere.
func FindLocation(name string) *time.Location {
	if location, isCached := locations.Load(name); isCached {
		return location.(*time.Location)
	}
	canonicalName := name
	if match := posixOffsetPattern.FindStringSubmatch(name); match != nil {
		canonicalName = map[string]string{"+": "-", "-": "+"}[match[1]] + match[2]
	} else if upperName := strings.ToUpper(name); upperName == "UTC" || upperName == "GMT" || upperName == "Z" {
		canonicalName = "UTC"
	} else if !zoneNamePattern.MatchString(name) {
		panic(Errorf(FeatureNotSupported, "time zone %.100q is not supported, expected UTC or a name such as Europe/Berlin", name))
	}
	zone, err := timezone.LoadZone(strings.Clone(canonicalName))
	if err != nil {
		panic(Errorf(InvalidParameterValue, "time zone %.100q not recognized", name))
	}
	locations.Store(strings.Clone(name), zone.Location)
	return zone.Location
}

// ConvertToLocal returns the timestamp without time zone of instant.
func ConvertToLocal(instant int64, location *time.Location) int64 {
	return instant + timezone.FindOffset(DivideDown(instant, Second), location)*Second
}

// ConvertToInstant is the inverse of ConvertToLocal.
func ConvertToInstant(local int64, location *time.Location) int64 {
	return local - timezone.FindLocalOffset(DivideDown(local, Second), location)*Second
}
