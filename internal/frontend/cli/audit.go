package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List administrative actions and range deletions with their callers", Args: requireArguments(0, 0)}
	isJSON := addJSONFlag(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, _ []string) error {
		records, err := run.client.ListAuditRecords(run.ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return run.printJSON(records)
		}
		var rows [][]any
		for _, record := range records {
			// The cause goes into the last column, where its length does not widen every line.
			outcome, cause, hasCause := strings.Cut(record.Outcome, ": ")
			details := record.Arguments
			if hasCause {
				details = strings.TrimSpace(details + " (" + cause + ")")
			}
			rows = append(rows, []any{
				record.Time.UTC().Format(time.RFC3339), record.Caller, record.Server, record.Operation, record.Table, outcome, details,
			})
		}
		run.printTable("TIME\tCALLER\tSERVER\tOPERATION\tTABLE\tOUTCOME\tARGUMENTS", rows)
		return nil
	})
}
