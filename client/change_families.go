package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// feedPartAttribute holds the JSON of the appliedFamilies of a table to which parts of a feed are applied.
const feedPartAttribute = "regiondb.applied_families"

// feedPart identifies a change of families, and the consumer of a divided feed that has read it.
type feedPart struct {
	ClusterID     uint64 `json:"cluster_id,string"`
	TableID       uint64 `json:"table_id"`
	SchemaVersion uint64 `json:"schema_version"`
	// StartKeyHash tells the disjoint parts apart.
	StartKeyHash uint32 `json:"start_key_hash"`
}

// newFeedPart returns nil if cursor covers every key.
func newFeedPart(cursor ChangeCursor, schemaVersion uint64) *feedPart {
	var end []byte
	isWhole := true
	for _, position := range cursor.Positions {
		isWhole, end = isWhole && bytes.Equal(position.Keys.Start, end), position.Keys.End
	}
	if isWhole && len(end) == 0 {
		return nil
	}
	return &feedPart{cursor.ClusterID, cursor.TableID, schemaVersion, crc32.ChecksumIEEE(cursor.Positions[0].Keys.Start)}
}

// maxDroppedFamilyCount bounds appliedFamilies.DroppedFamilies.
const maxDroppedFamilyCount = 100

// appliedFamilies has the last change of families that has altered a table, and the part that applied it.
type appliedFamilies struct {
	feedPart
	// OtherVersion is the highest schema version that another part may have reached.
	OtherVersion uint64 `json:"other_version,omitempty"`
	// DroppedFamilies are the last ones that the feed has dropped from the table, and not added again.
	DroppedFamilies []string `json:"dropped_families,omitempty"`
}

// loadApplied returns the zero value unless a part of p's feed has changed the families of a table with attributes.
func (p *feedPart) loadApplied(attributes map[string][]byte) (applied appliedFamilies) {
	if p == nil || json.Unmarshal(attributes[feedPartAttribute], &applied) != nil || applied.ClusterID != p.ClusterID || applied.TableID != p.TableID {
		return appliedFamilies{}
	}
	return applied
}

// isOvertaken reports whether another part of the feed has applied this change or a later one. A part that
// repeats a batch reverts its own changes, unless another one has gone beyond them.
func (p *feedPart) isOvertaken(applied appliedFamilies) bool {
	return p != nil && applied.SchemaVersion >= p.SchemaVersion && (applied.StartKeyHash != p.StartKeyHash || applied.OtherVersion > p.SchemaVersion)
}

// replaceFamilies alters the table even if it has the families, which waits for the regions after an interrupted alteration.
func (t *Table) replaceFamilies(ctx context.Context, applied *Change) error {
	hasFamilies := false
	err := t.AlterAtomically(ctx, func(info TableInfo) (alteration TableChange, err error) {
		part := applied.feedPart
		stored := part.loadApplied(info.Attributes)
		if hasFamilies = part.isOvertaken(stored); hasFamilies {
			for _, name := range applied.DeletedFamilies {
				if hasFamily(info.Families, string(name)) {
					return alteration, fmt.Errorf("the source has dropped the family %q, which another part of the feed has added again; copy this part's rows anew: %w", name, ErrInvalid)
				}
			}
			stored.OtherVersion = max(stored.OtherVersion, part.SchemaVersion)
		} else {
			if hasFamilies = slices.Equal(info.Families, applied.Families); !hasFamilies {
				alteration.SetFamilies = applied.Families
			}
			for _, existing := range info.Families {
				if !hasFamily(applied.Families, existing.Name) {
					alteration.DropFamilies = append(alteration.DropFamilies, existing.Name)
				}
			}
			if part != nil {
				stored.recordChange(*part, applied.Families, alteration.DropFamilies)
			}
		}
		if part != nil && !info.stored.GetIsTemporary() { // A restore is the only consumer of its temporary table.
			alteration.SetAttributes = map[string][]byte{}
			alteration.SetAttributes[feedPartAttribute], err = json.Marshal(stored)
		}
		return alteration, err
	})
	if hasFamilies && errors.Is(err, ErrPermissionDenied) { // A caller without the right has begun no alteration.
		return nil
	}
	return err
}

func (a *appliedFamilies) recordChange(part feedPart, families []Family, droppedNames []string) {
	if a.StartKeyHash != part.StartKeyHash {
		a.OtherVersion = max(a.OtherVersion, a.SchemaVersion)
	}
	names := append(slices.DeleteFunc(a.DroppedFamilies, func(name string) bool { return hasFamily(families, name) }), droppedNames...)
	a.feedPart, a.DroppedFamilies = part, names[max(len(names)-maxDroppedFamilyCount, 0):]
}

// omitDroppedFamilies returns changes without the cells and deletions of the families that a part which is further ahead has dropped.
func (t *Table) omitDroppedFamilies(ctx context.Context, changes []Change) ([]Change, error) {
	index := slices.IndexFunc(changes, func(next Change) bool { return next.isOfRow() && next.feedPart != nil })
	if index < 0 {
		return changes, nil
	}
	part, remaining := changes[index].feedPart, changes
	// The last known definition needs no coordinator, but only the current one shows that a family was not added again.
	for _, describeTable := range []func(context.Context) (TableInfo, error){t.DescribeLastKnown, t.Describe} {
		info, err := describeTable(ctx)
		droppedNames := slices.DeleteFunc(part.loadApplied(info.Attributes).DroppedFamilies, func(name string) bool { return hasFamily(info.Families, name) })
		if err != nil || len(droppedNames) == 0 {
			return changes, err
		}
		isDropped, hasOmission := func(family []byte) bool { return slices.Contains(droppedNames, string(family)) }, false
		remaining = slices.Clone(changes)
		for index := range remaining {
			next := &remaining[index]
			count := len(next.Cells) + len(next.DeletedColumns) + len(next.DeletedFamilies)
			next.Cells = slices.DeleteFunc(slices.Clone(next.Cells), func(cell Cell) bool { return isDropped(cell.Family) })
			next.DeletedColumns = slices.DeleteFunc(slices.Clone(next.DeletedColumns), func(column Column) bool { return isDropped(column.Family) })
			next.DeletedFamilies = slices.DeleteFunc(slices.Clone(next.DeletedFamilies), isDropped)
			hasOmission = hasOmission || len(next.Cells)+len(next.DeletedColumns)+len(next.DeletedFamilies) < count
		}
		if !hasOmission {
			return changes, nil
		}
	}
	return remaining, nil
}

func hasFamily(families []Family, name string) bool {
	return slices.ContainsFunc(families, func(family Family) bool { return family.Name == name })
}
