package metastore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Activation is a stored pb.Activation. The zero value is an absent one.
type Activation struct {
	*pb.Activation
	Revision int64
}

func decodeActivation(entry *Entry) (Activation, error) {
	activation, err := decodeRecord[pb.Activation](entry)
	return Activation{activation, entry.Revision}, err
}

// ActivateSuccessors gives regions of the incarnation failed the new routes, which have one move id,
// and commits finalLog with them. The caller must know that the coordinators' grants have ended.
// After ErrRejected, no attempt can still commit.
func (s *Store) ActivateSuccessors(ctx context.Context, failed uint64, regions []Region, finalLog *Txn) error {
	activation := &pb.Activation{MoveId: regions[0].Route.MoveId}
	for _, region := range regions {
		route := region.Route
		activation.Entries = append(activation.Entries,
			&pb.Activation_Entry{RegionId: route.RegionId, Epoch: route.Epoch, ServerId: route.ServerId, Incarnation: route.Incarnation})
	}
	slices.SortFunc(activation.Entries, func(a, b *pb.Activation_Entry) int { return cmp.Compare(a.RegionId, b.RegionId) })
	put := NewPut(FormatKey(activationPrefix, failed), activation)
	txn := &Txn{Conditions: append([]*Condition{RequireRevision(put.Key, 0)}, finalLog.Conditions...), Puts: append([]*Entry{put}, finalLog.Puts...)}
	for _, successor := range listOwners(regions) {
		txn.Conditions = append(txn.Conditions, RequireLive(successor))
	}
	result, err := s.commitOrRead(ctx, txn, []string{put.Key})
	if err == nil && !result.Committed && !bytes.Equal(result.Entries[0].Value, put.Value) {
		err = ErrRejected
	}
	if err != nil {
		return fmt.Errorf("activate the successors of incarnation %d: %w", failed, err)
	}
	return nil
}

// IsActivationNeeded reports whether the stored route of some region precedes the activation of failed.
// Once it is false, it stays so.
func (s *State) IsActivationNeeded(failed uint64) bool {
	return slices.ContainsFunc(s.Activations[failed].GetEntries(), func(entry *pb.Activation_Entry) bool {
		route := s.Regions[entry.RegionId].getStoredRoute()
		return route != nil && route.Epoch < entry.Epoch
	})
}

// DeleteActivation deletes an activation that is not needed.
func (s *Store) DeleteActivation(ctx context.Context, failed uint64, revision int64) error {
	key := FormatKey(activationPrefix, failed)
	_, err := CommitTxn(ctx, s.kv, &Txn{Conditions: []*Condition{RequireRevision(key, revision)}, Deletes: []string{key}})
	return err
}

func (r Region) getStoredRoute() *pb.Route { return cmp.Or(r.storedRoute, r.Route) }

// applyActivations derives the region's owner, epoch and logs. Every reader of regions gets them from
// here. It calls getActivation for each successive owner, and modifies no record.
func (r Region) applyActivations(getActivation func(failed uint64) Activation) Region {
	r.Route, r.storedRoute, r.HasDerivedRoute = r.getStoredRoute(), nil, false
	for r.Route != nil {
		activation := getActivation(r.Route.Incarnation)
		index, isFound := slices.BinarySearchFunc(activation.GetEntries(), r.Route.RegionId,
			func(entry *pb.Activation_Entry, regionID uint64) int { return cmp.Compare(entry.RegionId, regionID) })
		if !isFound || activation.Entries[index].Epoch != r.Route.Epoch+1 {
			break
		}
		entry, route := activation.Entries[index], copyFields(r.Route)
		route.Epoch, route.ServerId, route.Incarnation = entry.Epoch, entry.ServerId, entry.Incarnation
		route.Version, route.Cause, route.MoveId = activation.Revision, pb.RouteCause_ROUTE_CAUSE_FAILURE, activation.MoveId
		r.Route, r.storedRoute, r.HasDerivedRoute = route, r.getStoredRoute(), true
		if logs := r.Manifest.Logs; logs[len(logs)-1].Epoch < entry.Epoch {
			r.Manifest = copyFields(r.Manifest)
			r.Manifest.Logs = append(slices.Clip(logs), &pb.LogSource{Incarnation: entry.Incarnation, Epoch: entry.Epoch})
		}
	}
	return r
}

// copyFields returns a message that shares the lists of the original, such as a manifest's many files.
// It takes a tenth of the time of protoreflect.Message.Range.
func copyFields[Fields any, Message interface {
	*Fields
	proto.Message
}](original Message) Message {
	copied := Message(new(Fields))
	copied.ProtoReflect().SetUnknown(original.ProtoReflect().GetUnknown())
	source, target := reflect.ValueOf(original).Elem(), reflect.ValueOf(copied).Elem()
	for index := range target.NumField() {
		if field := target.Field(index); field.CanSet() {
			field.Set(source.Field(index))
		}
	}
	return copied
}
