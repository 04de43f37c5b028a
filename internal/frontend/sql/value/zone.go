package value

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // The host may have no zone database.

	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

var (
	// zoneNamePattern matches no offset, which timezone.LoadZone would read with the other sign.
	zoneNamePattern    = regexp.MustCompile(`^[A-Z]\w*(-[A-Z]\w*)?(/[A-Z][\w+-]*)*$`)
	posixOffsetPattern = regexp.MustCompile(`^(?i:UTC|GMT|<[-+]\d\d>)?([-+])(\d\d?(?::\d\d)?)$`)
	// abbreviatedZones are the IANA names that PostgreSQL reads as a fixed offset in an expression, and as a zone in SET.
	abbreviatedZones = []string{"CET", "EET", "MET", "WET", "EST", "MST", "HST"}
	// locations caches FindSessionLocation, whose valid arguments are a finite set.
	locations sync.Map
)

// FindLocation is FindSessionLocation for a zone in an expression. It refuses abbreviations, because CET is a
// fixed offset to PostgreSQL there, and has summer time elsewhere.
func FindLocation(name string) *time.Location {
	if len(name) == len("CET") && slices.Contains(abbreviatedZones, strings.ToUpper(name)) {
		panic(newUnsupportedZoneError(name))
	}
	return FindSessionLocation(name)
}

func newUnsupportedZoneError(name string) *Error {
	return Errorf(FeatureNotSupported, "time zone %.100q is not supported, expected UTC or a name such as Europe/Berlin", name)
}

// FindSessionLocation returns the zone of an IANA name or a POSIX offset: as in PostgreSQL, UTC+1 is
// west of Greenwich. timezone.LoadZone returns the result for its name.
func FindSessionLocation(name string) *time.Location {
	if location, isCached := locations.Load(name); isCached {
		return location.(*time.Location)
	}
	canonicalName := name
	if match := posixOffsetPattern.FindStringSubmatch(name); match != nil {
		canonicalName = map[string]string{"+": "-", "-": "+"}[match[1]] + match[2]
	} else if upperName := strings.ToUpper(name); upperName == "UTC" || upperName == "GMT" || upperName == "Z" {
		canonicalName = "UTC"
	} else if !zoneNamePattern.MatchString(name) || name == "Local" { // To Go, that is the host's zone.
		panic(newUnsupportedZoneError(name))
	}
	zone, err := timezone.LoadZone(strings.Clone(canonicalName))
	if err != nil && canonicalName == name && !strings.Contains(name, "/") { // PostgreSQL may know it as an abbreviation, such as CEST.
		panic(newUnsupportedZoneError(name))
	} else if err != nil {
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
