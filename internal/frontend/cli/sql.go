package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/catalog"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// alignedRowCount is how many rows are held in memory to align their columns.
const alignedRowCount = 1000

func newSQLCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sql QUERY", Short: "Run a read-only query in PostgreSQL's dialect on tables with a schema", Args: requireArguments(1, 1),
		Example: `  regiondb sql 'SELECT meter_id, sum(kwh) FROM readings GROUP BY 1' --csv
  regiondb sql "SET TIME ZONE 'Europe/Berlin'; SELECT time::date, sum(kwh) FROM readings GROUP BY 1 ORDER BY 1"`,
	}
	isJSON := addJSONFlag(command)
	isCSV := command.Flags().Bool("csv", false, "print CSV, with NULL as an empty field and an empty text as \"\"")
	memoryMiB := command.Flags().Uint32("memory-mib", sql.DefaultStatementMemoryBytes>>20, "memory for sorting, grouping and joining, in `MIB`")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		statements, err := sql.Parse(arguments[0])
		if err != nil {
			return err
		}
		if len(statements) == 0 {
			return errors.New("QUERY has no statement")
		}
		// Without a limit, garbage would double the memory of a statement that is near its budget.
		previousLimit := debug.SetMemoryLimit(-1)
		debug.SetMemoryLimit(min(previousLimit, int64(*memoryMiB)<<20+baseMemoryBytes))
		defer debug.SetMemoryLimit(previousLimit)
		session := sql.NewSession(sql.SessionOptions{
			Database: sql.NewDatabase(run.client), FindRelation: catalog.FindRelation, StatementMemoryBytes: int64(*memoryMiB) << 20,
			Extension: &catalog.Catalog{UserName: "regiondb", DatabaseName: "regiondb", ListTables: func(ctx context.Context) ([]client.TableInfo, error) {
				return extension.ListRecentTables(ctx, run.client)
			}},
		})
		for _, parsed := range statements {
			ctx, cancel := context.WithCancelCause(run.ctx)
			defer session.StartTimeout(cancel)()
			statement, err := session.Prepare(ctx, parsed, nil)
			if err != nil {
				return err
			}
			output := &resultPrinter{printer: run.printer, columns: statement.Columns, context: session.NewContext(ctx), table: tabwriter.NewWriter(run.output, 0, 0, 2, ' ', 0)}
			printRow := output.printAligned
			if *isJSON {
				printRow = output.printObject
			} else if *isCSV {
				printRow = output.printCSV
			}
			if err := output.printResult(statement, printRow, !*isJSON); err != nil {
				return err
			}
		}
		return nil
	})
}

// A resultPrinter prints the rows of one statement. Its methods take each field's text form, or nil for NULL.
type resultPrinter struct {
	printer
	columns  []sql.Column
	context  value.Context
	table    *tabwriter.Writer
	rowCount int
}

// printResult prints no header for a statement that fails before its first row.
func (p *resultPrinter) printResult(statement *sql.Statement, printRow func([][]byte) error, hasHeader bool) error {
	defer p.table.Flush()
	fields := make([][]byte, len(p.columns))
	printHeader := func() error {
		if !hasHeader || p.rowCount > 0 || len(p.columns) == 0 {
			return nil
		}
		for index, column := range p.columns {
			fields[index] = []byte(column.Name)
		}
		return printRow(fields)
	}
	buffer := []byte{}
	_, err := statement.Execute(p.context, nil, func(row []value.Value) error {
		if err := printHeader(); err != nil {
			return err
		}
		p.rowCount, buffer = p.rowCount+1, buffer[:0]
		for index, field := range row {
			if fields[index] = nil; !field.IsNull() {
				start := len(buffer)
				buffer = p.columns[index].Type.Append(&p.context, buffer, field)
				fields[index] = buffer[start:]
			}
		}
		return printRow(fields)
	})
	if err != nil {
		return err
	}
	return printHeader()
}

func (p *resultPrinter) printAligned(fields [][]byte) error {
	texts := make([]string, len(fields))
	for index, field := range fields {
		if texts[index] = escapeText(string(field)); field == nil {
			texts[index] = "NULL"
		}
	}
	if _, err := fmt.Fprintln(p.table, strings.Join(texts, "\t")); err != nil || p.rowCount == 0 || p.rowCount%alignedRowCount > 0 {
		return err
	}
	return p.table.Flush()
}

// printCSV follows PostgreSQL's COPY, and escapes text as an export does. Package csv cannot write an empty text in quotes.
func (p *resultPrinter) printCSV(fields [][]byte) error {
	for index, field := range fields {
		category := p.columns[index].Type.Category
		if isText := p.rowCount == 0 || category == value.StringCategory || category == value.ArrayCategory; isText && len(field) > 0 {
			fields[index] = []byte(bulk.EscapeField(string(field)))
		}
		if text := string(fields[index]); field != nil && (text == "" || strings.ContainsAny(text, ",\"\r\n")) {
			fields[index] = []byte(`"` + strings.ReplaceAll(text, `"`, `""`) + `"`)
		}
	}
	_, err := p.output.Write(append(bytes.Join(fields, []byte(",")), '\n'))
	return err
}

// printObject keeps the order of the columns, and every digit of a number.
func (p *resultPrinter) printObject(fields [][]byte) error {
	line := append(p.output.AvailableBuffer(), '{')
	for index, field := range fields {
		column := p.columns[index]
		if p.rowCount == 1 && slices.ContainsFunc(p.columns[:index], func(earlier sql.Column) bool { return earlier.Name == column.Name }) {
			return value.Errorf(value.AmbiguousColumn, "two columns are named %q, so a JSON object would lose one; rename it with AS", column.Name)
		}
		if index > 0 {
			line = append(line, ',')
		}
		line, _ = jsontext.AppendQuote(line, column.Name) // It replaces invalid UTF-8.
		line = append(line, ':')
		switch {
		case field == nil:
			line = append(line, "null"...)
		case column.Type == value.Boolean:
			line = strconv.AppendBool(line, field[0] == 't')
		case column.Type.Category != value.NumericCategory || !json.Valid(field):
			line, _ = jsontext.AppendQuote(line, field)
		default:
			line = append(line, field...)
		}
	}
	_, err := p.output.Write(append(line, "}\n"...))
	return err
}
