package health

import "slices"

// IsRegionEvent reports whether kind is a routine change of a region. One failure
// causes many of them, so they are limited separately from other events.
func IsRegionEvent(kind string) bool {
	return kind == "move" || kind == "split" || kind == "merge"
}

// SelectRecentEvents returns the last limit region events and the last limit
// other events, in their order.
func SelectRecentEvents[Event any](events []Event, limit int, getKind func(Event) string) (selected []Event) {
	counts := map[bool]int{}
	for _, event := range slices.Backward(events) {
		if isRegionEvent := IsRegionEvent(getKind(event)); counts[isRegionEvent] < limit {
			counts[isRegionEvent]++
			selected = append(selected, event)
		}
	}
	slices.Reverse(selected)
	return selected
}
