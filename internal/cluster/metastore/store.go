package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Store is typed access to a KV. It holds no state, and its methods retry
// through outages until their context ends.
type Store struct {
	kv KV
	// markerKey is set by WithMarker.
	markerKey string
	// listPuts is set by WithPuts.
	listPuts func() []*Entry
}

// NewStore returns typed access to kv.
func NewStore(kv KV) *Store {
	return &Store{kv: kv}
}

// WithMarker returns a Store whose Update methods create markerKey in the same
// transaction as their change, and change nothing if it exists. Of all updates
// with one markerKey, at most one applies, however late the others run.
func (s *Store) WithMarker(markerKey string) *Store {
	return &Store{kv: s.kv, markerKey: markerKey}
}

// WithPuts returns a Store whose Update methods also store, in the transaction of their
// change, what listPuts returns after the update function.
func (s *Store) WithPuts(listPuts func() []*Entry) *Store {
	return &Store{kv: s.kv, markerKey: s.markerKey, listPuts: listPuts}
}

// addMarker makes txn create the marker, and fail if it exists.
func (s *Store) addMarker(txn *Txn) {
	txn.Conditions = append(txn.Conditions, RequireRevision(s.markerKey, 0))
	txn.Puts = append(txn.Puts, NewPut(s.markerKey, &pb.Empty{}))
}

// CommitMarked commits txn with the marker of WithMarker, unless that exists.
func (s *Store) CommitMarked(ctx context.Context, txn *Txn) (*TxnResult, error) {
	s.addMarker(txn)
	return CommitTxn(ctx, s.kv, txn)
}

// GetKV returns the underlying store.
func (s *Store) GetKV() KV {
	return s.kv
}

// AllocateID returns an id above every id that an earlier call returned.
func (s *Store) AllocateID(ctx context.Context) (uint64, error) {
	result, err := CommitTxn(ctx, s.kv, &Txn{Puts: []*Entry{NewPut(idKey, &pb.Counter{})}})
	return uint64(result.GetRevision()), err
}

// AllocateRegionIDs reserves the ids in [firstID, firstID+count).
func (s *Store) AllocateRegionIDs(ctx context.Context, count int) (firstID uint64, err error) {
	_, _, err = updateRecord(ctx, s, regionIDKey, &pb.Counter{}, func(counter *pb.Counter) error {
		firstID = counter.Value + 1
		counter.Value += uint64(count)
		counter.OperationId = drawRandomID()
		return nil
	})
	return firstID, err
}

// UpdateSettings applies update, possibly more than once, to the settings. It
// cannot change the cluster version.
func (s *Store) UpdateSettings(ctx context.Context, update func(*pb.Settings)) error {
	_, _, err := updateRecord(ctx, s, settingsKey, &pb.Settings{}, func(settings *pb.Settings) error {
		version := settings.ClusterVersion
		update(settings)
		settings.ClusterVersion = version
		return nil
	})
	return err
}

func drawRandomID() uint64 {
	return rand.Uint64() | 1
}

func getRecord[Message any, Record record[Message]](ctx context.Context, kv KV, key string) (Record, int64, error) {
	entry, err := GetEntry(ctx, kv, key)
	if err != nil {
		return nil, 0, err
	}
	message, err := decodeRecord[Message, Record](entry)
	return message, entry.Revision, err
}

func listRecords[Message any, Record record[Message]](ctx context.Context, kv KV, prefix string) ([]Record, error) {
	entries, _, err := ListEntries(ctx, kv, prefix)
	if err != nil {
		return nil, err
	}
	messages := make([]Record, len(entries))
	for index, entry := range entries {
		messages[index], err = decodeRecord[Message, Record](entry)
		if err != nil {
			return nil, err
		}
	}
	return messages, nil
}

// updateRecord applies update to the record at key by compare-and-swap, and
// returns the stored record and its revision. An absent record starts as
// initial, or gives ErrNotFound if initial is nil. An update that changes
// nothing writes nothing, unless the store has a marker to create.
func updateRecord[Message any, Record record[Message]](
	ctx context.Context, s *Store, key string, initial Record, update func(Record) error,
) (Record, int64, error) {
	hasMarker := s.markerKey != ""
	reads := []string{key}
	if hasMarker {
		reads = append(reads, s.markerKey)
	}
	var put *Entry
	backoff := clock.Backoff{Min: time.Millisecond, Max: time.Second}
	for txn, writeCount := (&Txn{Reads: reads}), 0; ; {
		result, err := CommitTxn(ctx, s.kv, txn)
		if err != nil {
			return nil, 0, fmt.Errorf("update metastore key %q: %w", key, err)
		}
		entry := result.Entries[0]
		message, err := decodeRecord[Message, Record](entry)
		isApplied := put != nil && bytes.Equal(put.Value, entry.Value)
		if hasMarker {
			isApplied = result.Entries[1].Revision != 0
		}
		if isApplied {
			return message, entry.Revision, err
		}
		if writeCount > 1 && len(txn.Puts) > 0 {
			// Callers whose replies are lost could overwrite each other's results for ever.
			backoff.Sleep(ctx)
			txn = &Txn{Reads: reads}
			continue
		}
		if errors.Is(err, ErrNotFound) && initial != nil {
			message, err = initial, nil
		}
		if err == nil {
			err = update(message)
		}
		if err != nil {
			return nil, 0, err
		}
		put, writeCount = NewPut(key, message), writeCount+1
		txn = &Txn{Conditions: []*Condition{RequireRevision(key, entry.Revision)}, Puts: []*Entry{put}, Reads: reads}
		if s.listPuts != nil {
			txn.Puts = append(txn.Puts, s.listPuts()...)
		}
		if hasMarker {
			s.addMarker(txn)
		} else if bytes.Equal(put.Value, entry.Value) {
			return message, entry.Revision, nil
		}
	}
}

// changeRecord commits the transaction that prepare derives from the record at
// key, on the condition that the record is unchanged. It does nothing if the
// record is absent or prepare returns nil.
func changeRecord[Message any, Record record[Message]](
	ctx context.Context, kv KV, key string, prepare func(message Record, revision int64) (*Txn, error),
) error {
	for {
		message, revision, err := getRecord[Message, Record](ctx, kv, key)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		txn, err := prepare(message, revision)
		if txn == nil {
			return err
		}
		txn.Conditions = append(txn.Conditions, RequireRevision(key, revision))
		if result, err := CommitTxn(ctx, kv, txn); err != nil || result.Committed {
			return err
		}
	}
}

// nameBinding is the state of a name and of the record that it refers to.
// A name's key is never deleted, so that its revision guards a creation against
// a delayed duplicate. The name is free while the record is absent.
type nameBinding struct {
	nameEntry   *Entry
	recordEntry *Entry
}

func (s *Store) resolveName(ctx context.Context, nameKey, recordPrefix string) (nameBinding, error) {
	nameEntry, err := GetEntry(ctx, s.kv, nameKey)
	if err != nil || nameEntry.Revision == 0 {
		return nameBinding{nameEntry, &Entry{}}, err
	}
	id, err := decodeRecord[pb.Counter](nameEntry)
	if err != nil {
		return nameBinding{}, err
	}
	recordEntry, err := GetEntry(ctx, s.kv, FormatKey(recordPrefix, id.Value))
	return nameBinding{nameEntry, recordEntry}, err
}

// bindName adds to txn the assignment of a free name to id.
func (b nameBinding) bindName(txn *Txn, id uint64) {
	txn.Conditions = append(txn.Conditions, RequireRevision(b.nameEntry.Key, b.nameEntry.Revision))
	txn.Puts = append(txn.Puts, NewPut(b.nameEntry.Key, &pb.Counter{Value: id}))
}
