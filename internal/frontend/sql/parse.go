package sql

import (
	"fmt"
	"strings"

	"github.com/multigres/multigres/go/common/parser"
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// MaxStatementBytes limits the text of one call of Parse.
	MaxStatementBytes = 1 << 20
	// maxDepth limits the nesting of expressions and queries, and with it every recursion.
	maxDepth = 1000
	// maxPendingTokenCount bounds the parser's stack, whose entries are large.
	maxPendingTokenCount = 10 * maxDepth
)

// ParsedStatement is the syntax tree of one statement. Sessions may share it.
type ParsedStatement struct{ Tree ast.Node }

// Parse returns the statements of text: none if it has only comments. It refuses a statement whose tree does not account for all its tokens.
func Parse(text string) (statements []ParsedStatement, err error) {
	defer value.RecoverError(&err)
	if len(text) > MaxStatementBytes {
		return nil, value.Errorf(value.ProgramLimitExceeded, "the statement has %d bytes, and the limit is %d", len(text), MaxStatementBytes)
	}
	value.Text.Parse(nil, text)
	defer func() {
		// Some rules of the grammar and of the matcher assert the type of a node, and fail on rare input.
		if recovered := recover(); recovered != nil {
			if _, isReported := recovered.(*value.Error); !isReported {
				recovered = value.Unsupportedf("this syntax")
			}
			panic(recovered)
		}
	}()
	normalized := normalizeText(text)
	trees, err := parser.ParseSQL(normalized)
	if err != nil {
		return nil, newSyntaxError(normalized, err)
	}
	matchStatements(text, trees)
	for _, tree := range trees {
		statements = append(statements, ParsedStatement{tree})
	}
	return statements, nil
}

// RemoveConstants replaces each string and number by ?, and drops comments, so that a log holds no erased value. Parse must have accepted text.
func RemoveConstants(text string) string {
	var redacted strings.Builder
	s := scanner{rest: text}
	for next := s.readToken(); next.kind != endToken; next = s.readToken() {
		if redacted.Len() > 0 && len(text) > len(s.fromToken) {
			redacted.WriteByte(' ')
		}
		text = s.rest
		if next.kind == stringToken || next.kind == numberToken {
			redacted.WriteByte('?')
		} else {
			redacted.WriteString(s.fromToken[:len(s.fromToken)-len(s.rest)])
		}
	}
	return redacted.String()
}

func newDepthError() *value.Error {
	return value.Errorf(value.StatementTooComplex, "the statement is nested more than %d levels deep", maxDepth)
}

// A nesting is an open parenthesis, bracket or CASE.
type nesting struct {
	// pendingCount is that of normalizeText at its start.
	pendingCount int
	isInBetween  bool
}

// normalizeText returns the tokens of text in their plainest spelling, so that the parser's own lexer meets
// no comment, escape or adjacent operators. It also limits the nesting before the parser runs.
func normalizeText(text string) string {
	var normalized strings.Builder
	normalized.Grow(len(text) * 5 / 4)
	s, nestings := scanner{rest: text}, []nesting{{}}
	pendingCount, joinCount, isCopy := 0, 0, false
	for previous, next := (token{symbolToken, ";"}), s.readToken(); next.kind != endToken; previous, next = next, s.readToken() {
		normalized.WriteString(next.format())
		normalized.WriteByte(' ')
		current := &nestings[len(nestings)-1]
		if pendingCount++; previous.isSyntax(";") {
			isCopy = next.isSyntax("copy")
		}
		syntax := next.text
		if !next.isSyntax(syntax) || next.kind == wordToken && (previous.isSyntax(".") || previous.isSyntax("as")) {
			syntax = ""
		}
		switch syntax {
		case "(", "[", "case":
			nestings = append(nestings, nesting{pendingCount: pendingCount})
		case ")", "]", "end":
			if len(nestings) > 1 {
				pendingCount, nestings = current.pendingCount, nestings[:len(nestings)-1]
			}
		case "between":
			current.isInBetween = true
		case ",", ";", "and", "or", "when", "union":
			if !current.isInBetween {
				pendingCount = current.pendingCount
			}
			current.isInBetween = false
		case "join":
			joinCount++
		case "stdout", "stdin":
			if following := s; isCopy && previous.isSyntax("to") && !following.readToken().isSyntax("with") {
				normalized.WriteString("with ") // Without it, the parser takes an option from an earlier parse.
			}
		}
		if len(nestings) > maxDepth || joinCount > maxDepth || pendingCount > maxPendingTokenCount {
			panic(newDepthError())
		}
	}
	return normalized.String()
}

// newSyntaxError quotes the end of the text that the parser has read.
func newSyntaxError(normalized string, err error) *value.Error {
	var offset int
	if _, scanErr := fmt.Sscanf(err.Error(), "parse error at position %d", &offset); scanErr != nil || offset > len(normalized) {
		return value.Errorf(value.SyntaxError, "%.300s", err)
	}
	_, reason, _ := strings.Cut(err.Error(), ": ")
	return value.Errorf(value.SyntaxError, "%.200s at the end of %q", reason, strings.TrimSpace(normalized[max(0, offset-60):offset]))
}

// getItems accepts a nil list.
func getItems(list *ast.NodeList) []ast.Node {
	if list == nil {
		return nil
	}
	return list.Items
}

func getNames(list *ast.NodeList) []string {
	return mapSlice(getItems(list), func(item ast.Node) string {
		name, isName := item.(*ast.String)
		refuseIf(!isName, "a subscript or * in this position")
		return name.SVal
	})
}

// getSystemName returns the name of a function, operator, type or collation, which may be qualified by pg_catalog.
func getSystemName(list *ast.NodeList) string {
	names := getNames(list)
	if len(names) > 2 || len(names) == 2 && names[0] != "pg_catalog" && (names[0] != "information_schema" || !strings.HasPrefix(names[1], "_pg_")) {
		panic(value.Unsupportedf("%.64s.%.64s", names[0], names[1]))
	}
	return names[len(names)-1]
}

func removeParentheses(tree ast.Node) ast.Node {
	for {
		parenthesized, isParenthesized := tree.(*ast.ParenExpr)
		if !isParenthesized {
			return tree
		}
		tree = parenthesized.Expr
	}
}

func refuseIf(isUsed bool, feature string) { value.RefuseIf(isUsed, feature) }

func mapSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
