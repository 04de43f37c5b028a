package sql

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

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

// Parse returns the statements of text: none if it has only comments.
func Parse(text string) (statements []ParsedStatement, err error) {
	defer value.RecoverError(&err)
	if len(text) > MaxStatementBytes {
		return nil, value.Errorf(value.ProgramLimitExceeded, "the statement has %d bytes, and the limit is %d", len(text), MaxStatementBytes)
	}
	value.Text.Parse(nil, text)
	defer func() {
		// Some rules of the grammar assert the type of a node, and fail on rare input.
		if recovered := recover(); recovered != nil {
			if _, isReported := recovered.(*value.Error); !isReported {
				recovered = value.Unsupportedf("this syntax")
			}
			panic(recovered)
		}
	}()
	trees, err := parser.ParseSQL(checkTokens(text))
	if err != nil {
		return nil, value.Errorf(value.SyntaxError, "%.300s", err)
	}
	for _, tree := range trees {
		statements = append(statements, ParsedStatement{tree})
	}
	return statements, nil
}

func newDepthError() *value.Error {
	return value.Errorf(value.StatementTooComplex, "the statement is nested more than %d levels deep", maxDepth)
}

// The lexer takes quadratic time on a string literal that continues on many lines, and on a long run of operator characters.
var continuationPattern = regexp.MustCompile(`'[ \t\f]*[\r\n]\s*[eE]?'`)

// The lexer reads N'...' as a plain literal, and E'\xe4' as a character instead of a byte.
var misreadStringPattern = regexp.MustCompile(`^[nN]|^[eE]'(?s:[^\\]|\\.)*\\(x[89a-fA-F][[:xdigit:]]|[2-7][0-7]{2})`)

func startsWithLongOperator(text string) bool {
	const maxLength = 32
	return len(text) > maxLength && strings.Trim(text[:maxLength+1], "+-*/<>=~!@#%^&|`?") == "" &&
		!strings.Contains(text[:maxLength+1], "--") && !strings.Contains(text[:maxLength+1], "/*")
}

// A nesting is an open parenthesis, bracket or CASE.
type nesting struct {
	// previousToken precedes it, and firstToken is the first one inside that is no parenthesis.
	previousToken, firstToken int
	// pendingCount and tokenCount are those of checkTokens at its start.
	pendingCount, tokenCount int
	isInBetween, hasFor      bool
}

// checkTokens limits the nesting before the parser runs, and refuses the forms for which
// the parser builds a tree with another meaning; see journal/sql-engine.md.
// It returns text with WITH after each TO STDOUT, because the parser otherwise takes an option from an earlier parse.
func checkTokens(text string) string {
	if len(continuationPattern.FindAllStringIndex(text, maxDepth)) == maxDepth {
		panic(value.Errorf(value.StatementTooComplex, "string literals continue on %d or more lines", maxDepth))
	}
	lexer := parser.NewLexer(text)
	nestings := []nesting{{}}
	var closed nesting
	var optionOffsets []int
	var copiesWindow, hasWindowClause, hasNamedFrame bool
	pendingCount, tokenCount, joinCount := 0, 0, 0
	for previous, token := int(';'), lexer.NextToken(); token != nil && token.Type != parser.EOF && !lexer.HasErrors(); previous, token = token.Type, lexer.NextToken() {
		for index := len(nestings) - 1; index > 0 && nestings[index].firstToken == 0 && token.Type != '('; index-- {
			nestings[index].firstToken = token.Type
		}
		if startsWithLongOperator(text[token.Position:]) {
			panic(value.Errorf(value.StatementTooComplex, "more than 32 operator characters follow each other at byte %d", token.Position))
		}
		current := &nestings[len(nestings)-1]
		pendingCount, tokenCount = pendingCount+1, tokenCount+1
		switch token.Type {
		case '(', '[', parser.CASE:
			refuseIf(previous == parser.FLOAT_P, "float(precision)")
			nestings = append(nestings, nesting{previousToken: previous, pendingCount: pendingCount, tokenCount: tokenCount})
		case ')', ']', parser.END_P:
			copiesWindow = copiesWindow || current.previousToken == parser.OVER && tokenCount == current.tokenCount+2
			if len(nestings) > 1 && (token.Type != parser.END_P || previous != '.' && previous != parser.AS) {
				closed, pendingCount, nestings = *current, current.pendingCount, nestings[:len(nestings)-1]
			}
		case parser.SCONST:
			refuseIf(misreadStringPattern.MatchString(token.Text), "N'...', or the escape of a byte above 127,")
		case parser.ICONST, parser.FCONST:
			refuseIf(strings.ContainsAny(token.Text, "_xXoObB"), "a number with underscores or in another base")
		case parser.IDENT:
			refuseIf(len(token.Value.Str) > 63 || !utf8.ValidString(token.Value.Str), "this name of more than 63 bytes")
		case parser.BETWEEN:
			current.isInBetween = true
		case ',', ';', parser.AND, parser.OR, parser.WHEN, parser.UNION:
			if !current.isInBetween {
				pendingCount = current.pendingCount
			}
			current.isInBetween = false
		case parser.WINDOW, parser.ROWS, parser.RANGE:
			hasNamedFrame, hasWindowClause = hasNamedFrame || hasWindowClause && current.previousToken == parser.AS, hasWindowClause || token.Type == parser.WINDOW
		case parser.STDOUT, parser.STDIN:
			if previous == parser.TO {
				optionOffsets = append(optionOffsets, token.Position+len(token.Text))
			}
		case parser.JOIN:
			joinCount++
		case parser.FOR:
			current.hasFor = true
		case parser.FROM:
			refuseIf(current.hasFor && current.previousToken == parser.SUBSTRING, "substring with FOR before FROM")
		case parser.WITH:
			if previous == parser.STDOUT && optionOffsets != nil {
				optionOffsets = optionOffsets[:len(optionOffsets)-1]
			}
			if previous == '(' && slices.ContainsFunc(nestings, func(n nesting) bool { return n.previousToken == ')' && n.firstToken == parser.WITH }) {
				panic(value.Unsupportedf("WITH directly inside another WITH's parenthesized query"))
			}
		case parser.ORDER, parser.LIMIT, parser.OFFSET, parser.FETCH:
			if previous == ')' && slices.Contains([]int{parser.SELECT, parser.WITH, parser.VALUES, parser.TABLE}, closed.firstToken) &&
				slices.Contains([]int{';', '(', ')', parser.EXPLAIN}, closed.previousToken) {
				panic(value.Unsupportedf("ORDER BY, LIMIT or OFFSET after a parenthesized query"))
			}
		}
		if len(nestings) > maxDepth || joinCount > maxDepth || pendingCount > maxPendingTokenCount {
			panic(newDepthError())
		}
	}
	refuseIf(copiesWindow && hasNamedFrame, "OVER (name) with a WINDOW that has a frame")
	refuseIf(len(optionOffsets) > 100, "this number of COPY statements")
	for _, offset := range slices.Backward(optionOffsets) {
		text = text[:offset] + " WITH " + text[offset:]
	}
	return text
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
