// Package function holds SQL's functions, operators, casts and aggregates, and chooses among
// overloads by PostgreSQL's rules.
//
// Where PostgreSQL has an overload that this package lacks, a call could resolve to another one
// and get another result. Such an overload is therefore defined without an implementation, and
// Resolve refuses it.
package function

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// Implementation computes a function. It must not keep arguments.
type Implementation func(c *value.Context, arguments []value.Value) value.Value

// Function is one overload of a function or an operator, or a cast. It has one of Call,
// Generate and Aggregate, or is a window function.
type Function struct {
	Name       string
	Parameters []*value.Type
	Result     *value.Type
	// IsVariadic repeats the last parameter.
	IsVariadic bool
	// AcceptsNulls has Call called with NULL arguments, which otherwise make the result NULL.
	AcceptsNulls bool
	// HasSideEffect has Call called only for the rows of the result, even with constant arguments.
	HasSideEffect bool
	Call          Implementation
	// Generate emits the rows of a set-returning function until emit returns false.
	Generate func(c *value.Context, arguments []value.Value, emit func(value.Value) bool)
	// OutputName, if set, names the column of Generate in FROM.
	OutputName string
	Aggregate  *Aggregate
	IsWindow   bool
}

// Pseudo-types of parameters and results.
var (
	// AnyElement is the same type throughout a call, and AnyArray is its array type.
	AnyElement = &value.Type{SQLName: "anyelement", Category: value.PseudoCategory}
	AnyArray   = &value.Type{SQLName: "anyarray", Category: value.PseudoCategory}
	// AnyFormatted accepts every type, and passes the argument's text form.
	AnyFormatted = &value.Type{SQLName: "any", Category: value.PseudoCategory}
)

var overloads = map[string][]*Function{}

// Register adds an overload. Call it while packages are initialized.
func Register(function Function) *Function {
	overloads[function.Name] = append(overloads[function.Name], &function)
	return &function
}

// Define registers call under each of the space-separated names.
func Define(names string, result *value.Type, call Implementation, parameters ...*value.Type) {
	for name := range strings.FieldsSeq(names) {
		Register(Function{Name: name, Parameters: parameters, Result: result, Call: call})
	}
}

func (f *Function) getParameter(index int) *value.Type {
	return f.Parameters[min(index, len(f.Parameters)-1)]
}

func (f *Function) acceptsTypes(arguments []*value.Type) bool {
	if len(arguments) != len(f.Parameters) && (!f.IsVariadic || len(arguments) < len(f.Parameters)) {
		return false
	}
	for index, argument := range arguments {
		parameter := f.getParameter(index)
		isAccepted := parameter.Category == value.PseudoCategory && (parameter != AnyArray || argument.Element != nil)
		if !isAccepted && !IsImplicit(argument, parameter) {
			return false
		}
	}
	return true
}

// keepBest returns the candidates for which isMatch holds at most argument positions.
func keepBest(candidates []*Function, arguments []*value.Type, isMatch func(argument, parameter *value.Type) bool) (best []*Function) {
	bestCount := 0
	for _, candidate := range candidates {
		matchCount := 0
		for index, argument := range arguments {
			if isMatch(argument, candidate.getParameter(index)) {
				matchCount++
			}
		}
		if matchCount > bestCount {
			best, bestCount = nil, matchCount
		}
		if matchCount == bestCount {
			best = append(best, candidate)
		}
	}
	return best
}

// Resolve returns the overload of name for arguments, and the types to which they must be cast.
// Only the result of a polymorphic overload is specific to the call.
func Resolve(name string, arguments []*value.Type) (function *Function, parameters []*value.Type, result *value.Type) {
	describeCall := func() string {
		return fmt.Sprintf("%.64s(%s)", name, strings.Join(mapSlice(arguments, (*value.Type).String), ", "))
	}
	candidates := slices.DeleteFunc(slices.Clone(overloads[name]), func(f *Function) bool { return !f.acceptsTypes(arguments) })
	if index := slices.Index(arguments, value.Unknown); index >= 0 && len(arguments) == 2 && IsOperator(name) {
		assumed := []*value.Type{arguments[1-index], arguments[1-index]}
		if exact := slices.IndexFunc(candidates, func(f *Function) bool { return slices.Equal(f.Parameters, assumed) }); exact >= 0 {
			candidates = candidates[exact : exact+1]
		}
	}
	candidates = keepBest(candidates, arguments, func(argument, parameter *value.Type) bool { return argument == parameter })
	candidates = keepBest(candidates, arguments, func(argument, parameter *value.Type) bool {
		return argument == parameter || parameter.IsPreferred && parameter.Category == argument.Category
	})
	candidates = resolveUnknowns(candidates, arguments)
	// The last rule assumes that the unknown arguments have the one type of the others.
	if known := slices.Compact(slices.DeleteFunc(slices.Clone(arguments), func(t *value.Type) bool { return t == value.Unknown })); len(candidates) > 1 && len(known) == 1 {
		if kept := slices.DeleteFunc(slices.Clone(candidates), func(f *Function) bool { return !f.acceptsTypes(slices.Repeat(known, len(arguments))) }); len(kept) == 1 {
			candidates = kept
		}
	}
	if len(candidates) > 1 {
		panic(value.Errorf(value.AmbiguousFunction, "%s is not unique; add explicit type casts", describeCall()))
	}
	if len(candidates) == 1 {
		function = candidates[0]
	}
	if function == nil || function.Call == nil && function.Generate == nil && function.Aggregate == nil && !function.IsWindow {
		panic(value.Unsupportedf("%s", describeCall()))
	}
	parameters, result = function.resolvePolymorphism(arguments)
	return function, parameters, result
}

// resolveUnknowns prefers the string category at each unknown argument, or else the only category.
func resolveUnknowns(candidates []*Function, arguments []*value.Type) []*Function {
	for index, argument := range arguments {
		if argument != value.Unknown || len(candidates) < 2 {
			continue
		}
		keepIfAny := func(isKept func(*value.Type) bool) bool {
			kept := slices.DeleteFunc(slices.Clone(candidates), func(f *Function) bool { return !isKept(f.getParameter(index)) })
			if len(kept) > 0 {
				candidates = kept
			}
			return len(kept) > 0
		}
		keepIfAny(func(t *value.Type) bool { return t.Category == value.StringCategory })
		category := candidates[0].getParameter(index).Category
		if slices.ContainsFunc(candidates, func(f *Function) bool { return f.getParameter(index).Category != category }) {
			break
		}
		keepIfAny(func(t *value.Type) bool { return t.IsPreferred })
	}
	return candidates
}

func (f *Function) resolvePolymorphism(arguments []*value.Type) (parameters []*value.Type, result *value.Type) {
	var elements []*value.Type
	for index, argument := range arguments {
		if parameter := f.getParameter(index); parameter == AnyElement {
			elements = append(elements, argument)
		} else if parameter == AnyArray && argument.Element != nil {
			elements = append(elements, argument.Element)
		}
	}
	elements = slices.Compact(elements)
	substitute := func(declared *value.Type) *value.Type {
		if declared != AnyElement && declared != AnyArray {
			return declared
		}
		element := FindCommonType(f.Name, elements)
		value.RefuseIf(declared == AnyArray && element.Array == nil, "an array of arrays")
		if !slices.Contains(elements, element) {
			panic(value.Errorf(value.DatatypeMismatch, "could not determine the polymorphic type of %s", f.Name))
		}
		if declared == AnyArray {
			return element.Array
		}
		return element
	}
	for index := range arguments {
		parameters = append(parameters, substitute(f.getParameter(index)))
	}
	return parameters, substitute(f.Result)
}

// FindCommonType returns the type of a construct that yields any of types, such as CASE or UNION.
func FindCommonType(construct string, types []*value.Type) *value.Type {
	common := value.Unknown
	for _, next := range types {
		if common == value.Unknown || !common.IsPreferred && IsImplicit(common, next) && !IsImplicit(next, common) {
			common = next
		}
	}
	if common == value.Unknown {
		return value.Text
	}
	for _, next := range types {
		if !IsImplicit(next, common) {
			value.RefuseIf(next.Category == common.Category && (next == value.Float4 || common == value.Float4), construct+" of real and an exact number")
			panic(value.Errorf(value.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, next))
		}
	}
	return common
}

// IsOperator reports whether name is that of an operator.
func IsOperator(name string) bool { return strings.ContainsAny(name, "+-*/<>=~!@#%^&|`?") }

func mapSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
