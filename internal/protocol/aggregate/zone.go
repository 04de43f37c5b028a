package aggregate

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

const (
	maxCachedZoneCount = 256
	// maxZoneBytes is several times the text of any zone's rules.
	maxZoneBytes = 16 << 10
)

// zoneCache saves the pages of a query from parsing a zone's rules.
var zoneCache struct {
	sync.Mutex
	rules map[string]*timezone.Rules
}

func newZoneError(zone string) error {
	return fmt.Errorf("time zone is %.64q, expected a name such as Europe/Berlin, or an offset such as UTC+1: %w", zone, row.ErrInvalid)
}

// loadRules takes a zone as in Operand.TimeZone.
func loadRules(zone string) (*timezone.Rules, error) {
	zoneCache.Lock()
	rules := zoneCache.rules[zone]
	zoneCache.Unlock()
	if rules != nil {
		return rules, nil
	}
	if len(zone) > maxZoneBytes || zone == "Local" { // Local would differ between the servers.
		return nil, newZoneError(zone)
	}
	rules, err := timezone.ParseRules(zone)
	if err != nil {
		return nil, newZoneError(zone)
	}
	zoneCache.Lock()
	defer zoneCache.Unlock()
	if len(zoneCache.rules)%maxCachedZoneCount == 0 {
		zoneCache.rules = map[string]*timezone.Rules{}
	}
	zoneCache.rules[zone] = rules
	return rules, nil
}

// BindZone replaces the name in q.TimeZone by this process's rules for it, so that all servers apply the same ones. It returns their location.
func (q *Query) BindZone() (*time.Location, error) {
	if err := q.validatePeriod(); err != nil || q.TimeZone == "" {
		return time.UTC, err
	}
	zone, err := timezone.LoadZone(q.TimeZone)
	if err != nil {
		return nil, newZoneError(q.TimeZone)
	}
	q.TimeZone = zone.Rules.Text
	return zone.Location, nil
}

// A zoneTable has the rules that a plan's encoding has had so far, by their name and the separator. That text alone stands for them later.
type zoneTable map[string]string

func cutZoneName(zone string) (reference string, hasRules bool) {
	name, _, hasRules := strings.Cut(zone, timezone.RulesSeparator)
	return zone[:min(len(zone), len(name)+len(timezone.RulesSeparator))], hasRules
}

func (zones zoneTable) abbreviateZone(zone string) string {
	if reference, hasRules := cutZoneName(zone); hasRules && zones[reference] == zone {
		return reference
	} else if hasRules {
		zones[reference] = zone
	}
	return zone
}

func (zones zoneTable) expandZone(zone string) string {
	if reference, hasRules := cutZoneName(zone); hasRules && reference != zone {
		zones[reference] = zone
	} else if zones[zone] != "" {
		return zones[zone]
	}
	return zone
}
