package bigtable

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxGCRuleBytes is Bigtable's limit.
const maxGCRuleBytes = 500

var familyNamePattern = regexp.MustCompile(`^[-_.a-zA-Z0-9]{1,64}$`)

// ModifyColumnFamilies applies all modifications as one schema change.
func (s *adminService) ModifyColumnFamilies(ctx context.Context, request *adminpb.ModifyColumnFamiliesRequest) (*adminpb.Table, error) {
	table, definition, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_ADMIN)
	if err != nil {
		return nil, err
	}
	if len(request.Modifications) == 0 {
		return nil, newInvalidError("modifications is empty")
	}
	storedFamilies := maps.Clone(definition.ColumnFamilies)
	changedFamilies, droppedNames := map[string]*adminpb.ColumnFamily{}, map[string]bool{}
	for _, modification := range request.Modifications {
		if err := checkModification(definition, modification); err != nil {
			return nil, err
		}
		name := modification.Id
		if family := cmp.Or(modification.GetCreate(), modification.GetUpdate()); family != nil {
			definition.ColumnFamilies[name], changedFamilies[name] = family, family
			continue
		}
		delete(definition.ColumnFamilies, name)
		delete(changedFamilies, name)
		if storedFamilies[name] != nil {
			droppedNames[name] = true
		}
	}
	change := client.TableChange{DropFamilies: slices.Sorted(maps.Keys(droppedNames))}
	if change.SetFamilies, change.SetAttributes, err = s.encodeFamilies(changedFamilies); err != nil {
		return nil, err
	}
	for name := range droppedNames {
		if changedFamilies[name] != nil {
			return nil, newUnimplementedError("dropping and creating family " + name + " in one request")
		}
		change.SetAttributes[gcRuleAttributePrefix+name] = nil
	}
	return definition, table.Alter(ctx, change)
}

func checkModification(definition *adminpb.Table, modification *adminpb.ModifyColumnFamiliesRequest_Modification) error {
	switch name, exists := modification.Id, definition.ColumnFamilies[modification.Id] != nil; {
	case modification.GetCreate() != nil && exists:
		return status.Errorf(codes.AlreadyExists, "family %q already exists", name)
	case modification.GetCreate() != nil:
		return nil
	case modification.GetUpdate() == nil && !modification.GetDrop():
		return newInvalidError("modification of family %.200q has none of create, update and drop", name)
	case !exists:
		return status.Errorf(codes.NotFound, "family %.200q does not exist", name)
	case modification.GetDrop():
		return checkUnprotected(definition)
	default:
		return checkUpdateMask(modification.UpdateMask.GetPaths(), "gc_rule")
	}
}

// encodeFamilies returns native families, and attributes that keep their rules.
func (s *adminService) encodeFamilies(families map[string]*adminpb.ColumnFamily) (encoded []client.Family, attributes map[string][]byte, err error) {
	attributes = map[string][]byte{}
	for name, family := range families {
		switch rule := family.GetGcRule(); {
		case !familyNamePattern.MatchString(name):
			return nil, nil, newInvalidError("family name is %.200q, expected a match of %s", name, familyNamePattern)
		case family.GetValueType() != nil:
			return nil, nil, newUnimplementedError("ColumnFamily.value_type")
		case proto.Size(rule) > maxGCRuleBytes:
			return nil, nil, newInvalidError("gc_rule of family %q has %d bytes, the limit is %d", name, proto.Size(rule), maxGCRuleBytes)
		}
		limits, err := convertGCRule(name, family.GetGcRule())
		if err != nil {
			return nil, nil, err
		}
		if family.GetGcRule().GetRule() != nil && limits == (client.Family{Name: name}) {
			s.logger.Warn("GC rule implies no version limit and no TTL, so the family keeps every cell", "family", name, "rule", family.GcRule)
		}
		if attributes[gcRuleAttributePrefix+name], err = proto.Marshal(family.GetGcRule()); err != nil {
			return nil, nil, err
		}
		encoded = append(encoded, limits)
	}
	return encoded, attributes, nil
}

// convertGCRule returns the tightest limits that remove only cells that rule
// removes. They remove fewer if rule intersects a version count with an age.
func convertGCRule(name string, source *adminpb.GcRule) (limits client.Family, err error) {
	limits.Name = name
	var parts []*adminpb.GcRule
	switch rule := source.GetRule().(type) {
	case *adminpb.GcRule_MaxNumVersions:
		if limits.MaxVersions = int(rule.MaxNumVersions); limits.MaxVersions < 1 {
			return limits, newInvalidError("max_num_versions of family %q is %d, expected at least 1", name, limits.MaxVersions)
		}
	case *adminpb.GcRule_MaxAge:
		if limits.TTL = rule.MaxAge.AsDuration().Truncate(time.Microsecond); limits.TTL < time.Millisecond {
			return limits, newInvalidError("max_age of family %q is %v, expected at least 1ms", name, limits.TTL)
		}
	case *adminpb.GcRule_Union_:
		parts = rule.Union.GetRules()
	case *adminpb.GcRule_Intersection_:
		parts = rule.Intersection.GetRules()
	}
	for index, part := range parts {
		partLimits, err := convertGCRule(name, part)
		if err != nil {
			return limits, err
		}
		isUnion := source.GetUnion() != nil || index == 0
		limits.MaxVersions = combineLimits(limits.MaxVersions, partLimits.MaxVersions, isUnion)
		limits.TTL = combineLimits(limits.TTL, partLimits.TTL, isUnion)
	}
	return limits, nil
}

// combineLimits returns the tighter limit for a union and the looser one for an
// intersection. Zero is unlimited.
func combineLimits[Limit int | time.Duration](a, b Limit, isUnion bool) Limit {
	if hasUnlimited := a == 0 || b == 0; isUnion == hasUnlimited {
		return max(a, b)
	}
	return min(a, b)
}

// decodeGCRule returns the rule that was given through this API, unless the
// family's limits were since set through the native one.
func decodeGCRule(family client.Family, attributes map[string][]byte) *adminpb.GcRule {
	if stored := new(adminpb.GcRule); proto.Unmarshal(attributes[gcRuleAttributePrefix+family.Name], stored) == nil {
		if limits, err := convertGCRule(family.Name, stored); err == nil && limits == family {
			return stored
		}
	}
	versionRule := &adminpb.GcRule{Rule: &adminpb.GcRule_MaxNumVersions{MaxNumVersions: int32(family.MaxVersions)}}
	ageRule := &adminpb.GcRule{Rule: &adminpb.GcRule_MaxAge{MaxAge: durationpb.New(family.TTL)}}
	switch {
	case family.MaxVersions == 0 && family.TTL == 0:
		return &adminpb.GcRule{}
	case family.TTL == 0:
		return versionRule
	case family.MaxVersions == 0:
		return ageRule
	default:
		return &adminpb.GcRule{Rule: &adminpb.GcRule_Union_{Union: &adminpb.GcRule_Union{Rules: []*adminpb.GcRule{versionRule, ageRule}}}}
	}
}
