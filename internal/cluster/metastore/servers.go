package metastore

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// RequireLive requires that incarnation is registered and not fenced.
func RequireLive(incarnation uint64) *Condition {
	return RequirePresent(FormatKey(livePrefix, incarnation))
}

// RequireFenced requires that a registered incarnation is no longer live.
func RequireFenced(incarnation uint64) *Condition {
	return RequireRevision(FormatKey(livePrefix, incarnation), 0)
}

// RegisterServer gives the server named server.Name a new live incarnation,
// fences its previous one, and returns the stored record. A known name keeps
// its id, state, demotion and disk state.
//
// A process passes Incarnation zero at first, and afterwards the record of its
// last registration. A later call returns ErrSuperseded if the server was
// removed or another process took the name.
func (s *Store) RegisterServer(ctx context.Context, server *pb.Server) (*pb.Server, error) {
	for {
		registered, txn, err := s.prepareRegistration(ctx, server)
		var result *TxnResult
		if err == nil {
			result, err = CommitTxn(ctx, s.kv, txn)
		}
		if err != nil {
			return nil, fmt.Errorf("register server %q: %w", server.Name, err)
		}
		if result.Entries[0].Revision != 0 {
			return registered, nil
		}
	}
}

// prepareRegistration returns the record to store, and a transaction that
// stores it and reads the new incarnation.
func (s *Store) prepareRegistration(ctx context.Context, server *pb.Server) (*pb.Server, *Txn, error) {
	binding, err := s.resolveName(ctx, serverNamePrefix+server.Name, serverPrefix)
	if err != nil {
		return nil, nil, err
	}
	previous, err := decodeRecord[pb.Server](binding.recordEntry)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, nil, err
	}
	if server.Incarnation != 0 && (previous == nil || previous.ProcessId != server.ProcessId) {
		return nil, nil, ErrSuperseded
	}
	registered := proto.CloneOf(server)
	registered.Live = true
	registered.Incarnation, err = s.AllocateID(ctx)
	if err != nil {
		return nil, nil, err
	}
	registered.DiskIncarnation = registered.Incarnation
	if previous != nil {
		compareDisks(registered, previous)
	}
	txn := &Txn{}
	if server.Incarnation == 0 && server.BootId != "" {
		if err := s.adoptMachineID(ctx, registered, txn); err != nil {
			return nil, nil, err
		}
	}
	if previous == nil {
		registered.Id = registered.Incarnation
		binding.bindName(txn, registered.Id)
	} else {
		registered.Id, registered.State, registered.DemotionCause = previous.Id, previous.State, previous.DemotionCause
		registered.DiskState = previous.DiskState
		registered.HasFailedDisk = previous.HasFailedDisk && previous.ProcessId == server.ProcessId
		registered.HasFullJournal = previous.HasFullJournal && previous.ProcessId == server.ProcessId
		registered.IsUnreachable = previous.IsUnreachable && previous.ProcessId == server.ProcessId
		txn.Conditions = append(txn.Conditions, RequireRevision(binding.recordEntry.Key, binding.recordEntry.Revision))
		if previous.Live {
			addFence(txn, previous)
		}
	}
	incarnation := newIncarnationPut(registered, pb.Incarnation_STATE_LIVE)
	txn.Puts = append(txn.Puts, incarnation, NewPut(FormatKey(serverPrefix, registered.Id), registered), newLivePut(registered))
	txn.Reads = []string{incarnation.Key}
	return registered, txn, nil
}

// adoptMachineID gives server the machine id of the other servers with its boot id, as in containers on one
// host. It makes txn conflict with their concurrent registrations, through one of 256 keys.
func (s *Store) adoptMachineID(ctx context.Context, server *pb.Server, txn *Txn) error {
	guard, err := GetEntry(ctx, s.kv, FormatKey(registrationPrefix, uint64(crc32.ChecksumIEEE([]byte(server.BootId))%256)))
	if err != nil {
		return err
	}
	txn.Conditions, txn.Puts = append(txn.Conditions, RequireRevision(guard.Key, guard.Revision)), append(txn.Puts, NewPut(guard.Key, &pb.Empty{}))
	servers, err := s.ListServers(ctx)
	if index := slices.IndexFunc(servers, func(other *pb.Server) bool { return other.BootId == server.BootId && other.Name != server.Name }); index >= 0 {
		server.MachineId = servers[index].MachineId
	}
	return err
}

func newLivePut(server *pb.Server) *Entry {
	return NewPut(FormatKey(livePrefix, server.Incarnation), &pb.Server{
		Incarnation: server.Incarnation, ProcessId: server.ProcessId, PeerAddress: server.PeerAddress,
		MachineId: server.MachineId, Rack: server.Rack, LeaseRule: server.LeaseRule,
	})
}

func newIncarnationPut(server *pb.Server, state pb.Incarnation_State) *Entry {
	return NewPut(FormatKey(incarnationPrefix, server.Incarnation),
		&pb.Incarnation{Id: server.Incarnation, ServerId: server.Id, ProcessId: server.ProcessId, State: state, LeaseRule: server.LeaseRule})
}

// addFence adds the fence of server's live incarnation to txn, which must be
// conditional on the revision of server's record.
func addFence(txn *Txn, server *pb.Server) {
	txn.Puts = append(txn.Puts, newIncarnationPut(server, pb.Incarnation_STATE_FENCED))
	txn.Deletes = append(txn.Deletes, FormatKey(livePrefix, server.Incarnation))
}

// FindAddressConflict returns a live server of another name with the client or peer address of
// server, or nil. It lists the servers only if the addresses are new to the name.
func (s *Store) FindAddressConflict(ctx context.Context, server *pb.Server) (*pb.Server, error) {
	binding, err := s.resolveName(ctx, serverNamePrefix+server.Name, serverPrefix)
	if err != nil {
		return nil, err
	}
	if previous, _ := decodeRecord[pb.Server](binding.recordEntry); previous.GetClientAddress() == server.ClientAddress && previous.GetPeerAddress() == server.PeerAddress {
		return nil, nil
	}
	servers, err := s.ListServers(ctx)
	if index := slices.IndexFunc(servers, server.SharesAddress); index >= 0 {
		return servers[index], nil
	}
	return nil, err
}

// ReadRevision returns a revision that is at least that of every completed change.
func (s *Store) ReadRevision(ctx context.Context) (int64, error) {
	result, err := CommitTxn(ctx, s.kv, &Txn{Reads: []string{idKey}})
	return result.GetRevision(), err
}

// GetServer returns the server with serverID, or ErrNotFound.
func (s *Store) GetServer(ctx context.Context, serverID uint64) (*pb.Server, error) {
	server, _, err := getRecord[pb.Server](ctx, s.kv, FormatKey(serverPrefix, serverID))
	return server, err
}

// ListServers returns all servers, sorted by id.
func (s *Store) ListServers(ctx context.Context) ([]*pb.Server, error) {
	return listRecords[pb.Server](ctx, s.kv, serverPrefix)
}

// ListLive returns the incarnation, process id, peer address, machine, rack and lease
// rule of each live server.
func (s *Store) ListLive(ctx context.Context) ([]*pb.Server, error) {
	return listRecords[pb.Server](ctx, s.kv, livePrefix)
}

// UpdateServer applies update, possibly more than once, to the server with
// serverID. update must keep the id, name, incarnation, process id and Live.
func (s *Store) UpdateServer(ctx context.Context, serverID uint64, update func(*pb.Server) error) error {
	_, _, err := updateRecord(ctx, s, FormatKey(serverPrefix, serverID), nil, update)
	return err
}

// IsServerRemoved reports whether DeleteServer has completed an operator's removal of serverID.
// Releases before 0.5.0 left no record of that.
func (s *Store) IsServerRemoved(ctx context.Context, serverID uint64) (bool, error) {
	entry, err := GetEntry(ctx, s.kv, FormatKey(removedServerPrefix, serverID))
	return entry.GetRevision() != 0, err
}

// DeleteServer fences a server, deletes its record, if it exists, and frees its
// name. It returns ErrRejected if the record has changed after unusedRevision, at
// which the caller found the server REMOVING and without regions or copies.
func (s *Store) DeleteServer(ctx context.Context, serverID uint64, unusedRevision int64) error {
	key := FormatKey(serverPrefix, serverID)
	return changeRecord(ctx, s.kv, key, func(server *pb.Server, revision int64) (*Txn, error) {
		if revision > unusedRevision {
			return nil, fmt.Errorf("delete server %q: revision=%d, expected at most %d: %w", server.Name, revision, unusedRevision, ErrRejected)
		}
		txn := &Txn{Deletes: []string{key}}
		if server.State == pb.Server_STATE_REMOVING {
			txn.Puts = append(txn.Puts, NewPut(FormatKey(removedServerPrefix, serverID), &pb.Empty{}))
		}
		if server.Live {
			addFence(txn, server)
		}
		return txn, nil
	})
}

// GetIncarnation returns the incarnation with id, or ErrNotFound.
func (s *Store) GetIncarnation(ctx context.Context, id uint64) (*pb.Incarnation, error) {
	incarnation, _, err := getRecord[pb.Incarnation](ctx, s.kv, FormatKey(incarnationPrefix, id))
	return incarnation, err
}

// FenceIncarnation ends the commits and lease renewals of the incarnation with
// id, and clears Live in its server's record. It is idempotent.
func (s *Store) FenceIncarnation(ctx context.Context, id uint64) error {
	incarnation, err := s.GetIncarnation(ctx, id)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return s.FenceServer(ctx, incarnation.ServerId, id)
}

// FenceServer is FenceIncarnation for a caller that knows the server of incarnation, which saves a read.
func (s *Store) FenceServer(ctx context.Context, serverID, incarnation uint64) error {
	key := FormatKey(serverPrefix, serverID)
	return changeRecord(ctx, s.kv, key, func(server *pb.Server, _ int64) (*Txn, error) {
		if !server.Live || server.Incarnation != incarnation {
			return nil, nil
		}
		server.Live = false
		txn := &Txn{Puts: []*Entry{NewPut(key, server)}}
		addFence(txn, server)
		return txn, nil
	})
}

// MarkExpired records that the grants of the fenced incarnation with id have
// expired. It is idempotent, and returns ErrRejected for a live incarnation.
func (s *Store) MarkExpired(ctx context.Context, id uint64) error {
	key := FormatKey(incarnationPrefix, id)
	return changeRecord(ctx, s.kv, key, func(incarnation *pb.Incarnation, _ int64) (*Txn, error) {
		switch incarnation.State {
		case pb.Incarnation_STATE_LIVE:
			return nil, fmt.Errorf("mark incarnation %d expired: it is live: %w", id, ErrRejected)
		case pb.Incarnation_STATE_EXPIRED:
			return nil, nil
		}
		incarnation.State = pb.Incarnation_STATE_EXPIRED
		return &Txn{Puts: []*Entry{NewPut(key, incarnation)}}, nil
	})
}

// DeleteIncarnation deletes the expired incarnation with id. It is idempotent,
// and returns ErrRejected for an incarnation that has not expired.
func (s *Store) DeleteIncarnation(ctx context.Context, id uint64) error {
	key := FormatKey(incarnationPrefix, id)
	return changeRecord(ctx, s.kv, key, func(incarnation *pb.Incarnation, _ int64) (*Txn, error) {
		if incarnation.State != pb.Incarnation_STATE_EXPIRED {
			return nil, fmt.Errorf("delete incarnation %d: state=%v: %w", id, incarnation.State, ErrRejected)
		}
		return &Txn{Deletes: []string{key}}, nil
	})
}
