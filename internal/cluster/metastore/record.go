package metastore

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The key space; docs/formats/metastore.md describes each record.
const (
	clusterIDKey    = "cluster/id"
	coordinatorsKey = "cluster/coordinators"
	settingsKey     = "cluster/settings"
	idKey           = "counter/id"
	regionIDKey     = "counter/region"

	activationPrefix    = "activation/"
	incarnationPrefix   = "incarnation/"
	livePrefix          = "live/"
	manifestPrefix      = "manifest/"
	removedServerPrefix = "removed-server/"
	registrationPrefix  = "registration/"
	routePrefix         = "route/"
	serverNamePrefix    = "server-name/"
	serverPrefix        = "server/"
	tableNamePrefix     = "table-name/"
	tablePrefix         = "table/"

	snapshotNamePrefix = "snapshot-name/"
	snapshotPartPrefix = "snapshot-part/"
	snapshotPrefix     = "snapshot/"

	// LogPrefix is that of the records of package wal.
	LogPrefix = "log/"
)

// formatVersion is the first byte of every value but the settings and the cluster's id.
const formatVersion = 1

// getFormatVersion returns the first byte of a value. That of the settings is the cluster
// version, so that a coordinator that does not support it cannot mirror the metastore, and
// therefore never acts as leader.
func getFormatVersion(message proto.Message) byte {
	if settings, isSettings := message.(*pb.Settings); isSettings {
		return byte(clusterversion.Get(settings))
	}
	return formatVersion
}

// FormatKey appends id to prefix, so that keys sort in the order of their ids.
func FormatKey(prefix string, id uint64) string {
	return fmt.Sprintf("%s%016x", prefix, id)
}

// parseKey returns the prefix and id of a key from FormatKey. Other keys have
// an empty prefix.
func parseKey(key string) (prefix string, id uint64) {
	prefixLength := strings.IndexByte(key, '/') + 1
	id, err := strconv.ParseUint(key[prefixLength:], 16, 64)
	if err != nil {
		return "", 0
	}
	return key[:prefixLength], id
}

// EncodeValue returns the stored form of message. It panics if a string field
// is not UTF-8, which decoding the message from a request rules out.
func EncodeValue(message proto.Message) []byte {
	value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{getFormatVersion(message)}, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return value
}

// DecodeValue decodes entry into message. An absent entry gives ErrNotFound.
func DecodeValue(entry *Entry, message proto.Message) error {
	if entry.Revision == 0 {
		return fmt.Errorf("metastore key %q: %w", entry.Key, ErrNotFound)
	}
	return unmarshalValue(entry, message)
}

func unmarshalValue(entry *Entry, message proto.Message) error {
	if (entry.Key == settingsKey || entry.Key == clusterIDKey) && len(entry.Value) > 0 {
		// The records of a version below the oldest are read, so that the cluster can be raised.
		if err := clusterversion.CheckSupport("this node", clusterversion.GetOwnVersion(), max(clusterversion.Oldest, clusterversion.Version(entry.Value[0]))); err != nil {
			return fmt.Errorf("metastore key %q: %w", entry.Key, err)
		}
	} else if len(entry.Value) == 0 || entry.Value[0] != formatVersion {
		return fmt.Errorf("metastore key %q: format version is %v, expected [%d]",
			entry.Key, entry.Value[:min(1, len(entry.Value))], formatVersion)
	}
	if err := proto.Unmarshal(entry.Value[1:], message); err != nil {
		return fmt.Errorf("decode metastore key %q: %w", entry.Key, err)
	}
	return nil
}

// NewPut returns the entry that stores message at key.
func NewPut(key string, message proto.Message) *Entry {
	return &Entry{Key: key, Value: EncodeValue(message)}
}

// record constrains a type parameter to a pointer to a protobuf message.
type record[Message any] interface {
	*Message
	proto.Message
}

func decodeRecord[Message any, Record record[Message]](entry *Entry) (Record, error) {
	message := Record(new(Message))
	if err := DecodeValue(entry, message); err != nil {
		return nil, err
	}
	return message, nil
}

// ReadRecord sets message to the record at key, and returns its revision. For an absent key
// it returns zero, and leaves message as it is.
func ReadRecord(ctx context.Context, kv KV, key string, message proto.Message) (revision int64, err error) {
	entry, err := GetEntry(ctx, kv, key)
	if entry.GetRevision() == 0 {
		return 0, err
	}
	return entry.Revision, DecodeValue(entry, message)
}

// SwapRecord stores message at key if key has expectedRevision. In either case it then sets
// message to the stored record, and returns its revision.
func SwapRecord(ctx context.Context, kv KV, key string, expectedRevision int64, message proto.Message) (revision int64, err error) {
	result, err := CommitTxn(ctx, kv, &Txn{
		Conditions: []*Condition{RequireRevision(key, expectedRevision)}, Puts: []*Entry{NewPut(key, message)}, Reads: []string{key},
	})
	if err != nil {
		return 0, err
	}
	return result.Entries[0].Revision, DecodeValue(result.Entries[0], message)
}
