package bigtable

import (
	"cmp"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-grid/regiondb/client"
)

// gcTerm removes the cells that have versionCount newer versions and are older
// than age. A zero field is no condition. Every GcRule is a union of terms.
type gcTerm struct {
	versionCount int
	age          time.Duration
}

// convertGCRule returns the limits that remove exactly the cells that rule removes.
func convertGCRule(name string, rule *adminpb.GcRule) (client.Family, error) {
	limits := client.Family{Name: name}
	terms, err := listGCTerms(name, rule)
	for _, term := range terms {
		switch {
		case term.age == 0:
			limits.MaxVersions = term.versionCount
		case limits.TTL == 0:
			limits.MinVersions, limits.TTL = term.versionCount, term.age
		default:
			return limits, status.Errorf(codes.Unimplemented,
				"gc_rule of family %q depends on two ages, %v and %v, expected at most one", name, limits.TTL, term.age)
		}
	}
	return limits, err
}

// listGCTerms returns the fewest terms whose union is source.
func listGCTerms(name string, source *adminpb.GcRule) (terms []gcTerm, _ error) {
	var parts []*adminpb.GcRule
	switch rule := source.GetRule().(type) {
	case *adminpb.GcRule_MaxNumVersions:
		if rule.MaxNumVersions < 1 {
			return nil, newInvalidError("max_num_versions of family %q is %d, expected at least 1", name, rule.MaxNumVersions)
		}
		return []gcTerm{{versionCount: int(rule.MaxNumVersions)}}, nil
	case *adminpb.GcRule_MaxAge:
		age := rule.MaxAge.AsDuration().Truncate(time.Microsecond)
		if age < time.Millisecond {
			return nil, newInvalidError("max_age of family %q is %v, expected at least 1ms", name, age)
		}
		return []gcTerm{{age: age}}, nil
	case *adminpb.GcRule_Union_:
		parts = rule.Union.GetRules()
	case *adminpb.GcRule_Intersection_:
		parts = rule.Intersection.GetRules()
	}
	for index, part := range parts {
		partTerms, err := listGCTerms(name, part)
		if err != nil {
			return nil, err
		}
		if source.GetUnion() != nil || index == 0 {
			terms = removeImpliedTerms(append(terms, partTerms...))
		} else {
			terms = removeImpliedTerms(intersectTerms(terms, partTerms))
		}
	}
	return terms, nil
}

func intersectTerms(leftTerms, rightTerms []gcTerm) (terms []gcTerm) {
	for _, left := range leftTerms {
		for _, right := range rightTerms {
			terms = append(terms, gcTerm{max(left.versionCount, right.versionCount), max(left.age, right.age)})
		}
	}
	return terms
}

// removeImpliedTerms drops each term whose cells another one removes too.
func removeImpliedTerms(terms []gcTerm) (kept []gcTerm) {
	slices.SortFunc(terms, func(a, b gcTerm) int { return cmp.Or(a.versionCount-b.versionCount, cmp.Compare(a.age, b.age)) })
	for _, term := range terms {
		if len(kept) == 0 || term.age < kept[len(kept)-1].age {
			kept = append(kept, term)
		}
	}
	return kept
}

// decodeGCRule returns the rule that was given through this API, unless the
// family's limits were since set through the native one.
func decodeGCRule(family client.Family, attributes map[string][]byte) *adminpb.GcRule {
	family.Aggregator = client.AggregatorNone // Only the limits are compared.
	if stored := new(adminpb.GcRule); proto.Unmarshal(attributes[gcRuleAttributePrefix+family.Name], stored) == nil {
		if limits, err := convertGCRule(family.Name, stored); err == nil && limits == family {
			return stored
		}
	}
	expiryRule := &adminpb.GcRule{Rule: &adminpb.GcRule_MaxAge{MaxAge: durationpb.New(family.TTL)}}
	if family.MinVersions > 0 {
		rules := []*adminpb.GcRule{newVersionRule(family.MinVersions), expiryRule}
		expiryRule = &adminpb.GcRule{Rule: &adminpb.GcRule_Intersection_{Intersection: &adminpb.GcRule_Intersection{Rules: rules}}}
	}
	switch {
	case family.MaxVersions == 0 && family.TTL == 0:
		return &adminpb.GcRule{}
	case family.TTL == 0:
		return newVersionRule(family.MaxVersions)
	case family.MaxVersions == 0:
		return expiryRule
	default:
		rules := []*adminpb.GcRule{newVersionRule(family.MaxVersions), expiryRule}
		return &adminpb.GcRule{Rule: &adminpb.GcRule_Union_{Union: &adminpb.GcRule_Union{Rules: rules}}}
	}
}

func newVersionRule(versionCount int) *adminpb.GcRule {
	return &adminpb.GcRule{Rule: &adminpb.GcRule_MaxNumVersions{MaxNumVersions: int32(versionCount)}}
}
