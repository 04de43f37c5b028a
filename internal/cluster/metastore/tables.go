package metastore

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Table is a table's definition and the revision of its last change.
type Table struct {
	*pb.Table
	Revision int64
}

// RequireTable requires that table has not changed since it was read.
func RequireTable(table Table) *Condition {
	return RequireRevision(FormatKey(tablePrefix, table.Id), table.Revision)
}

// CreateTable stores definition under a new id. It returns ErrAlreadyExists if
// a table has that name.
func (s *Store) CreateTable(ctx context.Context, definition *pb.Table) (Table, error) {
	for {
		binding, err := s.resolveName(ctx, tableNamePrefix+definition.Name, tablePrefix)
		if err != nil {
			return Table{}, err
		}
		if binding.recordEntry.Revision != 0 {
			return Table{}, fmt.Errorf("table %q: %w", definition.Name, ErrAlreadyExists)
		}
		table := proto.CloneOf(definition)
		table.Id, err = s.AllocateID(ctx)
		if err != nil {
			return Table{}, err
		}
		key := FormatKey(tablePrefix, table.Id)
		txn := &Txn{Puts: []*Entry{NewPut(key, table)}, Reads: []string{key}}
		binding.bindName(txn, table.Id)
		result, err := CommitTxn(ctx, s.kv, txn)
		if err != nil {
			return Table{}, fmt.Errorf("create table %q: %w", table.Name, err)
		}
		if entry := result.Entries[0]; entry.Revision != 0 {
			return decodeTable(entry)
		}
	}
}

func decodeTable(entry *Entry) (Table, error) {
	table, err := decodeRecord[pb.Table](entry)
	return Table{table, entry.Revision}, err
}

// UpdateTable applies update, possibly more than once, to the table with
// tableID. update must keep the id and the name.
func (s *Store) UpdateTable(ctx context.Context, tableID uint64, update func(*pb.Table) error) (Table, error) {
	table, revision, err := updateRecord(ctx, s, FormatKey(tablePrefix, tableID), nil, update)
	return Table{table, revision}, err
}

// DeleteTable deletes a table's definition, if it exists, and frees its name.
func (s *Store) DeleteTable(ctx context.Context, tableID uint64) error {
	_, err := CommitTxn(ctx, s.kv, &Txn{Deletes: []string{FormatKey(tablePrefix, tableID)}})
	return err
}
