package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
)

// comparisonTimeout bounds the count that precedes the restore of a range, except in a dry run.
const comparisonTimeout = time.Minute

func parseInstant(flagName, text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return instant, fmt.Errorf("--%s is %.64q, expected RFC 3339 with a zone, such as 2027-01-08T09:30:00Z", flagName, text)
	}
	return instant, nil
}

// instantRestore is a `snapshot restore --at`.
type instantRestore struct {
	command  *cobra.Command
	flags    restoredRangeFlags
	timeText *string
	isDryRun *bool
}

func addInstantRestoreFlags(command *cobra.Command, flags restoredRangeFlags) instantRestore {
	return instantRestore{
		command: command, flags: flags,
		timeText: command.Flags().String("at", "", "restore the table NAME as it was at `TIME` (RFC 3339), within its change retention"),
		isDryRun: command.Flags().Bool("dry-run", false, "with --at and a key range: count the rows that would change, and change none"),
	}
}

func (r instantRestore) isRequested() bool { return *r.timeText != "" || *r.isDryRun }

func (r instantRestore) restoreTable(run *invocation, source, targetName string, shouldRemoveTTL bool) error {
	keys, replacesRows, err := r.flags.parseRestoredRange()
	if err != nil {
		return err
	}
	if *r.isDryRun && (*r.timeText == "" || !replacesRows) {
		return errors.New("--dry-run needs --at, and a key range or --all")
	}
	instant, err := parseInstant("at", *r.timeText)
	if err != nil {
		return err
	}
	target := run.client.Table(targetName)
	if _, err := target.Describe(run.ctx); err == nil && !replacesRows {
		return fmt.Errorf("table %q already exists; to replace its rows, pass --start, --end, --prefix or --all", targetName)
	} else if err != nil && (replacesRows || !errors.Is(err, client.ErrTableNotFound)) {
		return err
	}
	stageInstant := pointintime.Stage
	if replacesRows {
		stageInstant = pointintime.StageRows
	}
	staging, err := stageInstant(run.ctx, run.client, source, keys, instant)
	if err != nil {
		return err
	}
	defer func() {
		if err := staging.Discard(run.ctx); err != nil {
			fmt.Fprintln(r.command.ErrOrStderr(), "warning:", err)
		}
	}()
	options := client.RestoreOptions{ShouldRemoveTTL: shouldRemoveTTL}
	if replacesRows {
		options.Keys = &keys
		if err := staging.CheckTarget(run.ctx, target, options); err != nil {
			return err
		}
		r.printDifference(run.ctx, staging, target)
	}
	if *r.isDryRun {
		return nil
	}
	result, err := staging.RestoreTable(run.ctx, target, options)
	if err != nil {
		return err
	}
	printExpiryWarning(r.command, result, "snapshot", fmt.Sprintf("to keep them, run: regiondb snapshot restore --at %s %s NEW_TABLE --no-ttl", *r.timeText, source))
	return nil
}

// printDifference cannot fail, because the restore may be the repair of unreadable rows.
func (r instantRestore) printDifference(ctx context.Context, staging *pointintime.Staging, target *client.Table) {
	if !*r.isDryRun {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
	}
	difference, err := staging.CompareRows(ctx, target)
	bound := ""
	if err != nil {
		bound = "at least "
	}
	fmt.Fprintf(r.command.ErrOrStderr(), "the restore %s replaces %s%s (%d changed and %d added since), and brings back %s%s\n",
		describeRange(r.flags.notation, staging.Keys), bound, english.Plural(difference.ReplacedRowCount+difference.DeletedRowCount, "newer row", ""),
		difference.ReplacedRowCount, difference.DeletedRowCount, bound, english.Plural(difference.ReturningRowCount, "deleted row", ""))
}
