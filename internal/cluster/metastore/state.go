package metastore

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// State is the mirrored metadata at one revision, by id. The records are
// immutable and may be retained; the maps may not.
type State struct {
	Revision     int64
	Settings     *pb.Settings
	Tables       map[uint64]Table
	Servers      map[uint64]*pb.Server
	Incarnations map[uint64]*pb.Incarnation
	Regions      map[uint64]Region
	// Activations is keyed by the failed incarnation. Regions includes their effects.
	Activations map[uint64]Activation
	// Logs holds the undecoded state of each log, by incarnation.
	Logs      map[uint64]*Entry
	Snapshots map[uint64]Snapshot
	Parts     map[uint64]SnapshotPart
	// HasAllParts is unset while Parts is incomplete, after the mirror's start. Nothing may then conclude that a file or server is unused.
	HasAllParts bool
	// PartMemoryBytes estimates the memory of Parts, which share their file references.
	PartMemoryBytes int
}

// Change is the difference in one record. Old is the zero value for a created
// record, and New for a deleted one.
type Change[Record any] struct {
	ID       uint64
	Old, New Record
}

// Changes is the difference between two states. Each list is sorted by id.
type Changes struct {
	SettingsChanged bool
	// MayOmitRemovals is set if a table or server may have been created and deleted between the two states.
	MayOmitRemovals bool
	Tables          []Change[Table]
	Servers         []Change[*pb.Server]
	Incarnations    []Change[*pb.Incarnation]
	// Old.Route == New.Route if only the manifest changed.
	Regions   []Change[Region]
	Snapshots []Change[Snapshot]
	Parts     []Change[SnapshotPart]
}

func newState() *State {
	return &State{
		Tables: map[uint64]Table{}, Servers: map[uint64]*pb.Server{}, Incarnations: map[uint64]*pb.Incarnation{},
		Regions: map[uint64]Region{}, Activations: map[uint64]Activation{}, Snapshots: map[uint64]Snapshot{}, Parts: map[uint64]SnapshotPart{},
		Logs: map[uint64]*Entry{},
	}
}

// decodeEvents returns the new version of each record that events affect, with the zero
// value for a deleted one. It reads s but does not change it.
func (s *State) decodeEvents(events []Event) (*State, error) {
	update := newState()
	for _, event := range events {
		var err error
		switch prefix, id := parseKey(event.Entry.Key); prefix {
		case tablePrefix:
			update.Tables[id], err = decodeEvent(event, decodeTable)
		case snapshotPrefix:
			update.Snapshots[id], err = decodeEvent(event, decodeSnapshot)
		case snapshotPartPrefix:
			update.Parts[id], err = decodeEvent(event, decodePart)
		case activationPrefix:
			update.Activations[id], err = decodeEvent(event, decodeActivation)
		case LogPrefix:
			update.Logs[id], err = decodeEvent(event, func(entry *Entry) (*Entry, error) { return entry, nil })
		case serverPrefix:
			update.Servers[id], err = decodeEvent(event, decodeRecord[pb.Server])
		case incarnationPrefix:
			update.Incarnations[id], err = decodeEvent(event, decodeRecord[pb.Incarnation])
		case routePrefix, manifestPrefix:
			region, found := update.Regions[id]
			if !found {
				region = s.Regions[id]
			}
			switch {
			case event.Deleted:
				region = Region{}
			case prefix == routePrefix:
				err = region.setRoute(event.Entry)
			default:
				err = region.setManifest(event.Entry)
			}
			update.Regions[id] = region
		default:
			if event.Entry.Key == settingsKey {
				update.Settings, err = decodeRecord[pb.Settings](event.Entry)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	s.deriveRegions(update)
	return update, nil
}

// deriveRegions adds the regions of new activations to update, and applies the activations to all of its regions.
func (s *State) deriveRegions(update *State) {
	for _, activation := range update.Activations {
		for _, entry := range activation.GetEntries() {
			if _, isUpdated := update.Regions[entry.RegionId]; !isUpdated {
				update.Regions[entry.RegionId] = s.Regions[entry.RegionId]
			}
		}
	}
	for id, region := range update.Regions {
		region = region.applyActivations(func(failed uint64) Activation { return cmp.Or(update.Activations[failed], s.Activations[failed]) })
		// An equal route is no change, whether it is derived again or stored.
		if old := s.Regions[id]; old.HasDerivedRoute && proto.Equal(old.Route, region.Route) {
			region.Route = old.Route
		}
		update.Regions[id] = region
	}
}

func decodeEvent[Record any](event Event, decode func(*Entry) (Record, error)) (record Record, err error) {
	if event.Deleted {
		return record, nil
	}
	return decode(event.Entry)
}

func (s *State) applyUpdate(update *State, revision int64) *Changes {
	changes := &Changes{
		SettingsChanged: update.Settings != nil,
		Tables:          applyRecords(s.Tables, update.Tables),
		Servers:         applyRecords(s.Servers, update.Servers),
		Incarnations:    applyRecords(s.Incarnations, update.Incarnations),
		Regions:         applyRecords(s.Regions, update.Regions),
		Snapshots:       applyRecords(s.Snapshots, update.Snapshots),
		Parts:           applyRecords(s.Parts, update.Parts),
	}
	changes.MayOmitRemovals = len(changes.Tables) < len(update.Tables) || len(changes.Servers) < len(update.Servers)
	applyRecords(s.Activations, update.Activations)
	applyRecords(s.Logs, update.Logs)
	s.Revision, s.Settings = revision, cmp.Or(update.Settings, s.Settings)
	return changes
}

func applyRecords[Record comparable](records, updated map[uint64]Record) []Change[Record] {
	var changes []Change[Record]
	var absent Record
	for id, record := range updated {
		if old := records[id]; old != record {
			changes = append(changes, Change[Record]{id, old, record})
		}
		if record == absent {
			delete(records, id)
		} else {
			records[id] = record
		}
	}
	slices.SortFunc(changes, func(a, b Change[Record]) int { return cmp.Compare(a.ID, b.ID) })
	return changes
}

// deriveEvents returns the events that turn s into the complete listing entries.
func (s *State) deriveEvents(entries []*Entry) []Event {
	var events []Event
	listedKeys := make(map[string]bool, len(entries))
	for _, entry := range entries {
		listedKeys[entry.Key] = true
		if entry.Revision > s.Revision {
			events = append(events, Event{Entry: entry})
		}
	}
	return slices.Concat(events,
		deriveDeletes(s.Tables, tablePrefix, listedKeys),
		deriveDeletes(s.Snapshots, snapshotPrefix, listedKeys),
		deriveDeletes(s.Parts, snapshotPartPrefix, listedKeys),
		deriveDeletes(s.Activations, activationPrefix, listedKeys),
		deriveDeletes(s.Logs, LogPrefix, listedKeys),
		deriveDeletes(s.Servers, serverPrefix, listedKeys),
		deriveDeletes(s.Incarnations, incarnationPrefix, listedKeys),
		deriveDeletes(s.Regions, routePrefix, listedKeys))
}

func deriveDeletes[Record any](records map[uint64]Record, prefix string, listedKeys map[string]bool) []Event {
	var events []Event
	for id := range records {
		if key := FormatKey(prefix, id); !listedKeys[key] {
			events = append(events, Event{Entry: &Entry{Key: key}, Deleted: true})
		}
	}
	return events
}
