package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// InitializeCluster returns the cluster's random id and its version. The first
// call creates the id and stores initialVersion, in one transaction.
func (s *Store) InitializeCluster(ctx context.Context, initialVersion clusterversion.Version) (uint64, clusterversion.Version, error) {
	return s.InitializeClusterFunc(ctx, func(context.Context) clusterversion.Version { return initialVersion })
}

// InitializeClusterFunc is InitializeCluster, but calls selectVersion, and only if the cluster has no id.
func (s *Store) InitializeClusterFunc(ctx context.Context, selectVersion func(context.Context) clusterversion.Version) (uint64, clusterversion.Version, error) {
	reads := []string{clusterIDKey, settingsKey}
	for txn := (&Txn{Reads: reads}); ; {
		result, err := CommitTxn(ctx, s.kv, txn)
		if err != nil {
			return 0, 0, fmt.Errorf("read the cluster's id and version: %w", err)
		}
		idEntry, settingsEntry := result.Entries[0], result.Entries[1]
		settings, err := decodeSettings(settingsEntry)
		if err != nil {
			return 0, 0, err
		}
		if idEntry.Revision != 0 {
			id, err := decodeRecord[pb.Counter](idEntry)
			return id.GetValue(), clusterversion.Get(settings), err
		}
		initialVersion := selectVersion(ctx)
		settings.ClusterVersion = uint32(initialVersion)
		txn = &Txn{
			Conditions: []*Condition{RequireRevision(clusterIDKey, 0), RequireRevision(settingsKey, settingsEntry.Revision)},
			Puts:       []*Entry{withFormatVersion(NewPut(clusterIDKey, &pb.Counter{Value: drawRandomID()}), initialVersion), NewPut(settingsKey, settings)},
			Reads:      reads,
		}
	}
}

// withFormatVersion returns a put of the cluster's id that begins with version. A server reads
// the id first, so one that does not support version exits before it opens its data, even if
// every coordinator has its release.
func withFormatVersion(id *Entry, version clusterversion.Version) *Entry {
	return &Entry{Key: id.Key, Value: slices.Concat([]byte{byte(version)}, id.Value[1:])}
}

// decodeSettings returns the defaults for an absent entry.
func decodeSettings(entry *Entry) (*pb.Settings, error) {
	settings, err := decodeRecord[pb.Settings](entry)
	if errors.Is(err, ErrNotFound) {
		return &pb.Settings{}, nil
	}
	return settings, err
}

// RaiseClusterVersion stores version, unless the cluster has reached it. For a version above
// clusterversion.Oldest, it returns ErrRejected if the last registration of a server, live or
// not, does not support it. The caller checks the coordinators.
func (s *Store) RaiseClusterVersion(ctx context.Context, version clusterversion.Version) error {
	if _, _, err := s.InitializeCluster(ctx, clusterversion.Oldest); err != nil {
		return err
	}
	reads := []string{settingsKey, idKey, clusterIDKey}
	for txn := (&Txn{Reads: reads}); ; {
		result, err := CommitTxn(ctx, s.kv, txn)
		if err != nil {
			return fmt.Errorf("raise the cluster version to %d: %w", version, err)
		}
		settings, err := decodeSettings(result.Entries[0])
		if err != nil || clusterversion.Get(settings) >= version {
			return err
		}
		servers, err := s.ListServers(ctx)
		if err != nil {
			return err
		}
		for _, server := range servers {
			if err := clusterversion.CheckSupport(server.Name, clusterversion.GetServerVersion(server), version); err != nil && version > clusterversion.Oldest {
				return fmt.Errorf("%w: %w", err, ErrRejected)
			}
		}
		settings.ClusterVersion = uint32(version)
		txn = &Txn{
			// A registration after the listing changes idKey; see guardRegistration.
			Conditions: []*Condition{RequireRevision(settingsKey, result.Entries[0].Revision), RequireRevision(idKey, result.Entries[1].Revision)},
			Puts:       []*Entry{NewPut(settingsKey, settings), withFormatVersion(result.Entries[2], version)},
			Reads:      reads,
		}
	}
}

// guardRegistration orders a transaction that registers a server with RaiseClusterVersion,
// and refuses it if the server does not support the cluster version. It returns any other
// transaction as it is. The coordinator applies it, because the server may be of a release
// that knows nothing of the current version.
func guardRegistration(ctx context.Context, kv KV, txn *Txn) (*Txn, error) {
	findPut := func(prefix string) int {
		return slices.IndexFunc(txn.Puts, func(put *Entry) bool { return strings.HasPrefix(put.Key, prefix) })
	}
	index := findPut(serverPrefix)
	if index < 0 || findPut(livePrefix) < 0 {
		return txn, nil
	}
	server := &pb.Server{}
	if err := unmarshalValue(txn.Puts[index], server); err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	result, err := kv.Txn(ctx, &Txn{Reads: []string{settingsKey}})
	if err != nil {
		return nil, err
	}
	settings, err := decodeSettings(result.Entries[0])
	if err != nil {
		return nil, err
	}
	if err := clusterversion.CheckSupport(server.Name, clusterversion.GetServerVersion(server), clusterversion.Get(settings)); err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	guarded := proto.CloneOf(txn)
	guarded.Conditions = append(guarded.Conditions, RequireRevision(settingsKey, result.Entries[0].Revision))
	guarded.Puts = append(guarded.Puts, NewPut(idKey, &pb.Counter{}))
	return guarded, nil
}
