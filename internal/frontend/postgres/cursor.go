package postgres

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/catalog"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxHeldBytes bounds the rows that a held cursor keeps. They are part of its suspendedPortalBytes.
const maxHeldBytes = suspendedPortalBytes / 2

// openCursor runs the query of a cursor or a named portal up to its first row, because PostgreSQL's reads the tables
// as they are when it is created. A held cursor also needs the now() and the time zone of this transaction.
func (c *connection) openCursor(p *portal) {
	if p.isOpening = p.isHeld || p.statement.ReadsTables(); p.isOpening {
		c.advancePortal(p, 1)
		p.isOpening = false
	}
}

// executeHeld is Execute for a held cursor, which PostgreSQL computes before its transaction commits. It emits no row
// unless the whole query succeeds. A result over maxHeldBytes is not kept, so its query runs a second time.
func (p *portal) executeHeld(ctx context.Context, parameters []value.Value, emit func([]value.Value) error) (tag string, err error) {
	const sliceBytes = 48
	var rows [][]value.Value
	byteCount := 0
	tag, err = p.statement.Execute(ctx, parameters, func(row []value.Value) error {
		if byteCount += sliceBytes + value.CountBytes(row...); byteCount <= maxHeldBytes {
			rows = append(rows, slices.Clone(row))
		}
		return nil
	})
	if err == nil && byteCount > maxHeldBytes {
		return p.statement.Execute(ctx, parameters, emit)
	}
	defer value.RecoverError(&err)
	for index := 0; err == nil && index < len(rows); index++ {
		err = emit(rows[index])
	}
	return tag, err
}

func listCursors(evaluation *value.Context, emit func(catalog.Row)) {
	portals := getConnection(evaluation).portals
	for _, name := range slices.Sorted(maps.Keys(portals)) {
		p := portals[name]
		emit(catalog.Row{"name": name, "statement": p.statement.text, "is_holdable": p.isHeld, "creation_time": p.creationTime})
	}
}

func init() {
	catalog.DefineRelation("pg_cursors", "text: name statement; bool=f: is_holdable is_binary is_scrollable; timestamptz: creation_time", listCursors)
}
