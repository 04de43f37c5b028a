package postgres

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// listCopyTargets returns the select list for the column names of COPY, which are nil for all columns.
func listCopyTargets(names *ast.NodeList) *ast.NodeList {
	if names == nil {
		return ast.NewNodeList(&ast.ResTarget{Val: ast.NewColumnRef(&ast.A_Star{})})
	}
	targets, isListed := ast.NewNodeList(), map[string]bool{}
	for _, name := range names.Items {
		text := name.(*ast.String).SVal
		if isListed[text] {
			panic(value.Errorf(duplicateColumn, "column %.64q specified more than once", text))
		}
		isListed[text] = true
		targets.Append(&ast.ResTarget{Val: ast.NewColumnRef(name)})
	}
	return targets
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
		argument, isText := option.Arg.(*ast.String)
		if isText {
			text = argument.SVal
		} else if option.Arg != nil {
			text = ""
		}
		isSupported := map[string]bool{
			"format": text == "csv" || text == "text", "header": text == "true" || text == "false", "delimiter": len(text) == 1 && strings.Contains(",;|\t", text),
			"null": isText && !strings.ContainsAny(text, "\r\n"),
		}[option.Defname]
		_, isRepeated := options[option.Defname]
		value.RefuseIf(!isSupported || isRepeated, fmt.Sprintf("COPY with this value of the option %.64s", option.Defname))
		options[option.Defname] = text
	}
	columns := p.statement.Columns
	value.RefuseIf(len(columns) == 0, "COPY without a column")
	p.copyFormat = &copyFormat{delimiter: cmp.Or(options["delimiter"], "\t"), nullText: `\N`}
	if options["format"] == "csv" {
		p.copyFormat = &copyFormat{isCSV: true, delimiter: cmp.Or(options["delimiter"], ",")}
	}
	if nullText, isSet := options["null"]; isSet {
		value.RefuseIf(strings.Contains(nullText, p.copyFormat.delimiter) || p.copyFormat.isCSV && strings.Contains(nullText, `"`), "COPY with the delimiter or the quote in the option null")
		p.copyFormat.nullText = nullText
	}
	c.sendMessage(&pgproto3.CopyOutResponse{ColumnFormatCodes: make([]uint16, len(columns))})
	if options["header"] == "true" {
		var header []byte
		conversion := c.session.NewContext(c.ctx)
		for index, column := range columns {
			header = p.copyFormat.appendField(&conversion, header, value.Text, value.NewText(column.Name), index, len(columns))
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
		} else if text == f.nullText || strings.ContainsAny(text, f.delimiter+"\"\r\n") || text == `\.` && fieldCount == 1 {
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
	}
	if buffer = c.Encoding.EncodeSuffix(append(buffer, text...), len(buffer)); index == fieldCount-1 {
		return append(buffer, '\n')
	}
	return append(buffer, f.delimiter...)
}
