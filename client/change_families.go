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

// feedPartAttribute holds, as JSON, the feedPart of the last change of families that a part of a feed has applied to a table.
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

// isOvertaken reports whether another part of the feed has applied this change, or a later one, to a table with attributes.
func (p *feedPart) isOvertaken(attributes map[string][]byte) bool {
	var applied feedPart
	return p != nil && json.Unmarshal(attributes[feedPartAttribute], &applied) == nil && applied.ClusterID == p.ClusterID &&
		applied.TableID == p.TableID && applied.StartKeyHash != p.StartKeyHash && applied.SchemaVersion >= p.SchemaVersion
}

// replaceFamilies alters the table even if it has the families, which waits for the regions after an interrupted alteration.
func (t *Table) replaceFamilies(ctx context.Context, applied *Change) error {
	hasFamilies := false
	err := t.AlterAtomically(ctx, func(info TableInfo) (alteration TableChange, err error) {
		if hasFamilies = applied.feedPart.isOvertaken(info.Attributes); hasFamilies {
			for _, name := range applied.DeletedFamilies {
				if hasFamily(info.Families, string(name)) {
					err = fmt.Errorf("the source has dropped the family %q, which another part of the feed has added again; copy this part's rows anew: %w", name, ErrInvalid)
				}
			}
			return alteration, err
		}
		if hasFamilies = slices.Equal(info.Families, applied.Families); !hasFamilies {
			alteration.SetFamilies = applied.Families
		}
		for _, existing := range info.Families {
			if !hasFamily(applied.Families, existing.Name) {
				alteration.DropFamilies = append(alteration.DropFamilies, existing.Name)
			}
		}
		if applied.feedPart != nil && !info.stored.GetIsTemporary() { // A restore is the only consumer of its temporary table.
			alteration.SetAttributes = map[string][]byte{}
			alteration.SetAttributes[feedPartAttribute], err = json.Marshal(applied.feedPart)
		}
		return alteration, err
	})
	if hasFamilies && errors.Is(err, ErrPermissionDenied) { // A caller without the right has begun no alteration.
		return nil
	}
	return err
}

func hasFamily(families []Family, name string) bool {
	return slices.ContainsFunc(families, func(family Family) bool { return family.Name == name })
}
