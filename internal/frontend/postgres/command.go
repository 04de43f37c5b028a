package postgres

import (
	"fmt"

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
		return tree, &ast.SelectStmt{FromClause: ast.NewNodeList(tree.Relation), TargetList: listCopyTargets(tree.Attlist)}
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
