package value

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
)

// SQLSTATE codes, under PostgreSQL's condition names.
const (
	FeatureNotSupported       = "0A000"
	CardinalityViolation      = "21000"
	DataException             = "22000"
	NumericValueOutOfRange    = "22003"
	InvalidDatetimeFormat     = "22007"
	DatetimeFieldOverflow     = "22008"
	SubstringError            = "22011"
	DivisionByZero            = "22012"
	InvalidFrameOffset        = "22013"
	InvalidRegularExpression  = "2201B"
	InvalidArgumentForPower   = "2201F"
	InvalidRowCountInLimit    = "2201W"
	InvalidRowCountInOffset   = "2201X"
	CharacterNotInRepertoire  = "22021"
	InvalidParameterValue     = "22023"
	InvalidEscapeSequence     = "22025"
	InvalidTextRepresentation = "22P02"
	UntranslatableCharacter   = "22P05"
	NoActiveTransaction       = "25P01"
	InFailedTransaction       = "25P02"
	InsufficientPrivilege     = "42501"
	SyntaxError               = "42601"
	AmbiguousColumn           = "42702"
	UndefinedColumn           = "42703"
	UndefinedObject           = "42704"
	DuplicateAlias            = "42712"
	AmbiguousFunction         = "42725"
	GroupingError             = "42803"
	DatatypeMismatch          = "42804"
	WrongObjectType           = "42809"
	UndefinedTable            = "42P01"
	UndefinedParameter        = "42P02"
	InvalidColumnReference    = "42P10"
	IndeterminateDatatype     = "42P18"
	WindowingError            = "42P20"
	OutOfMemory               = "53200"
	ProgramLimitExceeded      = "54000"
	StatementTooComplex       = "54001"
	QueryCanceled             = "57014"
	SystemError               = "58000"
	InternalError             = "XX000"
)

// Error is an error with a SQLSTATE code.
type Error struct {
	Code    string
	Message string
	// Cause is the error of another package that Message reports, or nil.
	Cause error
	// Routine is empty, or the function of PostgreSQL by which drivers recognize the error.
	Routine string
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + e.Code + ")" }

func (e *Error) Unwrap() error { return e.Cause }

// Errorf returns an error for panic. Binding and evaluation report every error that way, and
// each entry point of the engine defers RecoverError.
func Errorf(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Unsupportedf returns the error for a feature that PostgreSQL may have and this engine lacks.
func Unsupportedf(format string, arguments ...any) *Error {
	return Errorf(FeatureNotSupported, format+" is not supported", arguments...)
}

// RefuseIf panics if a statement uses a feature that the engine lacks.
func RefuseIf(isUsed bool, feature string) {
	if isUsed {
		panic(Unsupportedf("%s", feature))
	}
}

// WrapError returns cause with a SQLSTATE: its own, that of a cancellation, or else code.
func WrapError(code string, cause error) *Error {
	if wrapped, isWrapped := errors.AsType[*Error](cause); isWrapped {
		return wrapped
	}
	if errors.Is(cause, context.Canceled) {
		return &Error{Code: QueryCanceled, Message: "canceling statement due to user request", Cause: cause}
	}
	return &Error{Code: code, Message: cause.Error(), Cause: cause}
}

// RecoverError must be deferred directly. It stores a panic in *err as an *Error, so that a
// defect in the engine fails one statement and not the process.
func RecoverError(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case *Error:
		*err = recovered
	default:
		*err = &Error{Code: InternalError, Message: fmt.Sprint("internal error: ", recovered), Cause: errors.New(string(debug.Stack()))}
	}
}
