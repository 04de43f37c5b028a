package replicate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

// A progress that exceeds one cell is stored in parts, which its own cell names. See docs/formats/replication.md.
const (
	// partsVersion precedes those names. Version 1 begins with a brace, or with the magic number of Zstandard.
	partsVersion = "\x02"
	// partBytes fits a request to a server with the least memory budget.
	partBytes = 4 << 20
)

func selectColumns(qualifiers ...string) *client.Selection {
	selection := &client.Selection{}
	for _, qualifier := range qualifiers {
		selection.Columns = append(selection.Columns, client.Column{Family: []byte(progressFamily), Qualifier: []byte(qualifier)})
	}
	return selection
}

func encodePartNames(names []string) []byte { return []byte(partsVersion + strings.Join(names, " ")) }

// adoptRow sets the version and the part names. It returns the encoded progress, or nil if that has parts.
func (s *progressStore) adoptRow(stored client.Row) []byte {
	encoded := stored.GetValue(progressFamily, progressQualifier)
	s.version, s.partNames = stored.GetValue(progressFamily, versionQualifier), nil
	if names, hasParts := strings.CutPrefix(string(encoded), partsVersion); hasParts {
		s.partNames, encoded = strings.Fields(names), nil
	}
	return encoded
}

// readParts returns the encoded progress of one state of the row, which another process may be replacing.
func (s *progressStore) readParts(ctx context.Context) ([]byte, error) {
	pinned, err := s.cluster.Table(ProgressTableName).PinRow(ctx, s.key)
	if err != nil {
		return nil, err
	}
	defer func() { _ = pinned.Unpin(ctx) }() // The pin also expires by itself.
	stored, err := pinned.Get(ctx, selectColumns(progressQualifier, versionQualifier))
	if err != nil {
		return nil, err
	}
	encoded := s.adoptRow(stored)
	for _, name := range s.partNames {
		if stored, err = pinned.Get(ctx, selectColumns(name)); err != nil {
			return nil, err
		}
		encoded = append(encoded, stored.GetValue(progressFamily, name)...)
	}
	return encoded, nil
}

// writeParts leaves the parts of the stored progress as they are.
func (s *progressStore) writeParts(ctx context.Context, encoded []byte) (names []string, _ error) {
	prefix := "a"
	if slices.Contains(s.partNames, "a0") {
		prefix = "b"
	}
	for part := range slices.Chunk(encoded, partBytes) {
		name := fmt.Sprint(prefix, len(names))
		if err := s.swapRow(ctx, client.NewMutation(s.key).Set(progressFamily, name, part)); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}
