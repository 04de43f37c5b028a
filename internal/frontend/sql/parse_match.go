package sql

import (
	"strconv"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A matcher proves that a tree accounts for all tokens of its statement. It visits the nodes in the order in which
// they are written, and consumes the tokens of each. If the parser has dropped, changed or reordered anything, or the
// tree has a form that the matcher does not know, a token differs and the statement is refused.
//
// Parentheses and commas only give the tree its shape, so they are skipped.
type matcher struct {
	matchPosition
	depth int
	// budgetBytes bounds the text that tryMatch may scan again.
	budgetBytes int
}

type matchPosition struct {
	scanner
	next token
	// punctuation is the parenthesis or comma that directly precedes next, or empty.
	punctuation string
}

func matchStatements(text string, trees []ast.Stmt) {
	m := &matcher{matchPosition: matchPosition{scanner: scanner{rest: text}}, budgetBytes: 8 * len(text)}
	m.consumeToken()
	for _, tree := range trees {
		for m.acceptSyntax(";") {
		}
		m.matchStatement(tree)
		m.requireMatch(m.next.kind == endToken || m.next.isSyntax(";"))
	}
	for m.acceptSyntax(";") {
	}
	m.requireMatch(m.next.kind == endToken)
}

func (m *matcher) consumeToken() {
	m.punctuation = ""
	for m.next = m.readToken(); m.next.isSyntax("(") || m.next.isSyntax(")") || m.next.isSyntax(","); m.next = m.readToken() {
		m.punctuation = m.next.text
	}
}

func (m *matcher) requireMatch(isMatch bool) {
	if !isMatch {
		panic(value.Unsupportedf("the syntax at %.40q", m.fromToken))
	}
}

// tryMatch is for a tree that has two spellings. If match fails, it returns false and consumes nothing.
func (m *matcher) tryMatch(match func()) (isMatch bool) {
	if m.budgetBytes < 0 {
		panic(value.Errorf(value.StatementTooComplex, "the statement nests too many calls of trim, or similar syntax"))
	}
	start := m.matchPosition
	err := func() (err error) {
		defer value.RecoverError(&err)
		match()
		return nil
	}()
	if err != nil {
		m.budgetBytes -= 1 + len(start.rest) - len(m.rest)
		m.matchPosition = start
	}
	return err == nil
}

// enterLevel counts one level of recursion, until leaveLevel. The binder enforces maxDepth itself.
func (m *matcher) enterLevel() {
	if m.depth++; m.depth > 2*maxDepth {
		panic(newDepthError())
	}
}

func (m *matcher) leaveLevel() { m.depth-- }

// acceptSyntax consumes the first of alternatives that comes next. Each is a list of keywords and symbols, separated by spaces.
func (m *matcher) acceptSyntax(alternatives ...string) bool {
	for _, alternative := range alternatives {
		start := m.matchPosition
		for text, rest, hasMore := strings.Cut(alternative, " "); m.next.isSyntax(text); text, rest, hasMore = strings.Cut(rest, " ") {
			if m.consumeToken(); !hasMore {
				return true
			}
		}
		m.matchPosition = start
	}
	return false
}

func (m *matcher) matchSyntax(alternatives ...string) {
	m.requireMatch(m.acceptSyntax(alternatives...))
}

// matchSyntaxIf returns isPresent.
func (m *matcher) matchSyntaxIf(isPresent bool, alternatives ...string) bool {
	m.requireMatch(!isPresent || m.acceptSyntax(alternatives...))
	return isPresent
}

func (m *matcher) matchToken(text string, kind, otherKind tokenKind) {
	m.requireMatch(m.next.text == text && (m.next.kind == kind || m.next.kind == otherKind))
	m.consumeToken()
}

func (m *matcher) matchName(name string) { m.matchToken(name, wordToken, quotedNameToken) }

func (m *matcher) matchQualifiedName(names ...string) {
	for index, name := range names {
		m.matchSyntaxIf(index > 0, ".")
		m.matchName(name)
	}
}

func (m *matcher) matchNames(list *ast.NodeList) {
	for _, name := range getNames(list) {
		m.matchName(name)
	}
}

// matchNumber also consumes signs, which the parser may have folded into the number.
func (m *matcher) matchNumber(expected string) {
	isNegative := false
	for ; m.next.isSyntax("-") || m.next.isSyntax("+"); m.consumeToken() {
		isNegative = isNegative != (m.next.text == "-")
	}
	digits, isExpectedNegative := strings.CutPrefix(expected, "-")
	m.requireMatch(m.next.kind == numberToken && strings.TrimLeft(m.next.text, "0") == strings.TrimLeft(digits, "0") && (isNegative == isExpectedNegative || digits == "0"))
	m.consumeToken()
}

func (m *matcher) matchStatement(tree ast.Node) {
	switch tree := tree.(type) {
	case *ast.ExplainStmt:
		m.matchSyntax("explain")
		m.matchQuery(tree.Query)
	case *ast.VariableSetStmt:
		m.matchSet(tree)
	case *ast.VariableShowStmt:
		m.matchSyntax("show")
		m.matchSettingName(tree.Name)
	case *ast.TransactionStmt:
		m.matchTransactionControl(tree)
	case *ast.DeclareCursorStmt:
		m.matchSyntax("declare")
		m.matchName(tree.PortalName)
		for m.acceptSyntax("no scroll", "asensitive") {
		}
		if m.matchSyntax("cursor"); !m.matchSyntaxIf(tree.Options&ast.CURSOR_OPT_HOLD != 0, "with hold") {
			m.acceptSyntax("without hold")
		}
		m.matchSyntax("for")
		m.matchQuery(tree.Query)
	case *ast.FetchStmt:
		m.matchSyntax("fetch next", "fetch forward", "fetch")
		if !m.matchSyntaxIf(tree.HowMany == ast.FETCH_ALL, "all") && (tree.HowMany != 1 || m.next.kind == numberToken) {
			m.matchNumber(strconv.FormatInt(tree.HowMany, 10))
		}
		m.acceptSyntax("from", "in")
		m.matchName(tree.PortalName)
	case *ast.ClosePortalStmt:
		if m.matchSyntax("close"); !m.matchSyntaxIf(tree.PortalName == "", "all") {
			m.matchName(tree.PortalName)
		}
	case *ast.DeallocateStmt:
		if m.matchSyntax("deallocate prepare", "deallocate"); !m.matchSyntaxIf(tree.IsAll, "all") {
			m.matchName(tree.Name)
		}
	case *ast.DiscardStmt:
		m.matchSyntax([][]string{{"discard all"}, {"discard plans"}, {"discard sequences"}, {"discard temp", "discard temporary"}}[tree.Target]...)
	case *ast.UnlistenStmt:
		if m.matchSyntax("unlisten"); !m.acceptSyntax("*") {
			m.matchName(tree.Conditionname)
		}
	case *ast.CopyStmt:
		m.matchCopy(tree)
	default:
		m.matchQuery(tree)
	}
}

// settingSyntax has the keywords that may replace the name of a setting.
var settingSyntax = map[string][]string{
	"timezone": {"time zone"}, "transaction_isolation": {"transaction isolation level"}, "client_encoding": {"names"}, "search_path": {"schema"},
}

func (m *matcher) matchSettingName(name string) {
	if !m.acceptSyntax(settingSyntax[name]...) {
		m.matchQualifiedName(strings.Split(name, ".")...)
	}
}

func (m *matcher) matchSet(tree *ast.VariableSetStmt) {
	switch {
	case m.matchSyntaxIf(tree.Kind == ast.VAR_RESET_ALL, "reset all"):
		return
	case m.matchSyntaxIf(tree.Kind == ast.VAR_RESET, "reset"):
		m.matchSettingName(tree.Name)
		return
	case !m.matchSyntaxIf(tree.IsLocal, "set local"):
		m.matchSyntax("set session", "set")
	}
	if m.matchSyntaxIf(tree.Kind == ast.VAR_SET_MULTI, "transaction", "characteristics as transaction", "session characteristics as transaction") {
		m.matchTransactionModes(tree.Args)
		return
	}
	if tree.Name == "timezone" && m.acceptSyntax("time zone local") { // The parser gives it the tree of 'local'.
		tree.Kind, tree.Args = ast.VAR_SET_DEFAULT, nil
		return
	}
	m.matchSettingName(tree.Name)
	m.acceptSyntax("to", "=")
	m.matchSyntaxIf(tree.Kind == ast.VAR_SET_DEFAULT, "default")
	for _, argument := range getItems(tree.Args) {
		m.matchOptionValue(argument)
	}
}

func (m *matcher) matchOptionValue(tree ast.Node) {
	if text, isText := tree.(*ast.String); isText && m.next.kind != stringToken {
		m.matchName(text.SVal)
	} else {
		m.matchExpression(tree)
	}
}

var transactionSyntax = map[ast.TransactionStmtKind][]string{
	ast.TRANS_STMT_BEGIN: {"begin"}, ast.TRANS_STMT_START: {"start"}, ast.TRANS_STMT_COMMIT: {"commit", "end"}, ast.TRANS_STMT_ROLLBACK: {"rollback", "abort"},
	ast.TRANS_STMT_SAVEPOINT: {"savepoint"}, ast.TRANS_STMT_RELEASE: {"release savepoint", "release"}, ast.TRANS_STMT_ROLLBACK_TO: {"rollback"},
}

func (m *matcher) matchTransactionControl(tree *ast.TransactionStmt) {
	m.matchSyntax(transactionSyntax[tree.Kind]...)
	if tree.Kind != ast.TRANS_STMT_SAVEPOINT && tree.Kind != ast.TRANS_STMT_RELEASE {
		m.acceptSyntax("work", "transaction")
	}
	if m.matchSyntaxIf(tree.Kind == ast.TRANS_STMT_ROLLBACK_TO, "to savepoint", "to"); tree.SavepointName != "" {
		m.matchName(tree.SavepointName)
	}
	m.acceptSyntax("and no chain")
	m.matchTransactionModes(tree.Options)
}

var transactionModeSyntax = map[string]string{
	"transaction_read_only true": "read only", "transaction_read_only false": "read write", "transaction_deferrable true": "deferrable", "transaction_deferrable false": "not deferrable",
}

func (m *matcher) matchTransactionModes(modes *ast.NodeList) {
	for _, item := range getItems(modes) {
		mode := item.(*ast.DefElem)
		if text := getSettingText(mode.Arg); mode.Defname == "transaction_isolation" {
			m.matchSyntax("isolation level " + text)
		} else {
			m.matchSyntax(transactionModeSyntax[mode.Defname+" "+text])
		}
	}
}

func (m *matcher) matchCopy(tree *ast.CopyStmt) {
	if m.matchSyntax("copy"); tree.Relation != nil {
		m.matchFromItem(tree.Relation)
		m.matchNames(tree.Attlist)
	} else {
		m.matchQuery(tree.Query)
	}
	m.matchSyntax("to stdout", "to stdin")
	m.acceptSyntax("with")
	hasOptionList := m.punctuation == "("
	for _, item := range tree.Options.Items {
		option := item.(*ast.DefElem)
		if hasOptionList || option.Defname != "format" {
			m.matchName(option.Defname)
			m.acceptSyntax("as")
		}
		if option.Arg != nil && (hasOptionList || option.Defname != "header") {
			m.matchOptionValue(option.Arg)
		}
	}
}
