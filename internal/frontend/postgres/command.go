package postgres

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// splitCommand returns a statement on cursors, prepared statements or COPY, and the tree that the session executes. Either may be nil.
func splitCommand(tree ast.Node) (command, query ast.Node) {
	switch tree := tree.(type) {
	case *ast.DeclareCursorStmt:
		value.RefuseIf(tree.Options&(ast.CURSOR_OPT_BINARY|ast.CURSOR_OPT_SCROLL|ast.CURSOR_OPT_INSENSITIVE) != 0, "a BINARY, SCROLL or INSENSITIVE cursor")
		return tree, tree.Query
	case *ast.CopyStmt:
		value.RefuseIf(tree.IsFrom || tree.IsProgram || tree.Filename != "" || tree.WhereClause != nil, "COPY other than TO STDOUT")
		if tree.Relation == nil {
			return tree, tree.Query
		}
		value.RefuseIf(tree.Attlist != nil, "COPY with a list of columns instead of a query")
		return tree, &ast.SelectStmt{FromClause: ast.NewNodeList(tree.Relation), TargetList: ast.NewNodeList(&ast.ResTarget{Val: ast.NewColumnRef(&ast.A_Star{})})}
	case *ast.FetchStmt, *ast.ClosePortalStmt, *ast.DeallocateStmt, *ast.DiscardStmt, *ast.UnlistenStmt:
		return tree, nil
	}
	return nil, tree
}

// getColumns returns nil for a statement that sends no DataRow.
func (c *connection) getColumns(statement *preparedStatement) []sql.Column {
	if fetch, isFetch := statement.command.(*ast.FetchStmt); isFetch && c.portals[fetch.PortalName] != nil {
		statement = c.portals[fetch.PortalName].statement
	}
	if statement.command != nil {
		return nil
	}
	return statement.Columns
}

// executeCommand returns the command tag.
func (c *connection) executeCommand(p *portal, maxRowCount int64) string {
	if c.session.CheckTransaction(nil); p.tag != "" {
		panic(value.Errorf(invalidObjectState, "the portal has already run"))
	}
	p.tag = "done"
	isInBlock := c.session.GetTransactionStatus() != 'I'
	switch tree := p.statement.command.(type) {
	case *ast.DeclareCursorStmt:
		isHeld := tree.Options&ast.CURSOR_OPT_HOLD != 0
		if !isHeld && !isInBlock {
			panic(value.Errorf(value.NoActiveTransaction, "DECLARE CURSOR can only be used in transaction blocks"))
		}
		cursor := &portal{statement: &preparedStatement{Statement: p.statement.Statement, text: p.statement.text}, parameters: p.parameters, isHeld: isHeld}
		c.addPortal(tree.PortalName, cursor)
		c.openCursor(cursor)
		return "DECLARE CURSOR"
	case *ast.FetchStmt:
		cursor := c.getPortal(tree.PortalName)
		value.RefuseIf(tree.IsMove || tree.Direction != ast.FETCH_FORWARD || tree.HowMany < 1 || c.getColumns(p.statement) == nil, "MOVE, or FETCH other than of a query's next rows,")
		value.RefuseIf(maxRowCount > 0 && maxRowCount < tree.HowMany, "FETCH of more rows than Execute permits")
		cursor.formats = p.formats
		return fmt.Sprint("FETCH ", c.advancePortal(cursor, tree.HowMany))
	case *ast.CopyStmt:
		return fmt.Sprint("COPY ", c.executeCopy(p, tree))
	case *ast.ClosePortalStmt:
		if tree.PortalName == "" {
			c.endScope(0, false)
			return "CLOSE CURSOR ALL"
		}
		c.getPortal(tree.PortalName)
		c.closePortal(tree.PortalName)
		return "CLOSE CURSOR"
	case *ast.DeallocateStmt:
		if tree.IsAll {
			c.closeNamedStatements()
			return "DEALLOCATE ALL"
		}
		c.getStatement(tree.Name)
		c.closeStatement(tree.Name)
		return "DEALLOCATE"
	case *ast.DiscardStmt:
		if tree.Target == ast.DISCARD_ALL && isInBlock {
			panic(value.Errorf("25001", "DISCARD ALL cannot run inside a transaction block"))
		} else if tree.Target == ast.DISCARD_ALL {
			c.endScope(0, false)
			c.closeNamedStatements()
			c.session.ResetSettings()
		}
		return "DISCARD " + [...]string{"ALL", "PLANS", "SEQUENCES", "TEMP"}[tree.Target]
	}
	return "UNLISTEN"
}

func (c *connection) closeNamedStatements() {
	for name := range c.statements {
		if name != "" {
			c.closeStatement(name)
		}
	}
}

type copyFormat struct {
	isCSV               bool
	delimiter, nullText string
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\b", `\b`, "\f", `\f`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\v", `\v`)

func (c *connection) executeCopy(p *portal, tree *ast.CopyStmt) (rowCount int64) {
	options := map[string]string{}
	for _, item := range tree.Options.Items {
		option, text := item.(*ast.DefElem), "true"
		if argument, isText := option.Arg.(*ast.String); isText {
			text = argument.SVal
		} else if option.Arg != nil {
			text = ""
		}
		isSupported := map[string]bool{
			"format": text == "csv" || text == "text", "header": text == "true" || text == "false", "delimiter": len(text) == 1 && strings.Contains(",;|\t", text),
		}[option.Defname]
		value.RefuseIf(!isSupported || options[option.Defname] != "", fmt.Sprintf("COPY with this value of the option %.64s", option.Defname))
		options[option.Defname] = text
	}
	columns := p.statement.Columns
	value.RefuseIf(len(columns) == 0, "COPY without a column")
	p.copyFormat = &copyFormat{delimiter: cmp.Or(options["delimiter"], "\t"), nullText: `\N`}
	if options["format"] == "csv" {
		p.copyFormat = &copyFormat{isCSV: true, delimiter: cmp.Or(options["delimiter"], ",")}
	}
	c.sendMessage(&pgproto3.CopyOutResponse{ColumnFormatCodes: make([]uint16, len(columns))})
	if options["header"] == "true" {
		var header []byte
		for index, column := range columns {
			header = p.copyFormat.appendField(nil, header, value.Text, value.NewText(column.Name), index, len(columns))
		}
		c.sendMessage(&pgproto3.CopyData{Data: header})
	}
	rowCount = c.advancePortal(p, 0)
	c.sendMessage(&pgproto3.CopyDone{})
	return rowCount
}

// appendField also appends the delimiter, or the end of the line.
func (f *copyFormat) appendField(c *value.Context, buffer []byte, t *value.Type, v value.Value, index, fieldCount int) []byte {
	text := f.nullText
	if !v.IsNull() {
		text = t.Format(c, v)
		if !f.isCSV {
			text = strings.ReplaceAll(copyEscaper.Replace(text), f.delimiter, `\`+f.delimiter)
		} else if text == "" || strings.ContainsAny(text, f.delimiter+"\"\r\n") || text == `\.` && fieldCount == 1 {
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
	}
	if buffer = append(buffer, text...); index == fieldCount-1 {
		return append(buffer, '\n')
	}
	return append(buffer, f.delimiter...)
}
