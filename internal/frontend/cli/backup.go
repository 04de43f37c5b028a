package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const locationHelp = "LOCATION is a directory of this machine, or s3://BUCKET[/PREFIX]. S3 takes its credentials, endpoint\n" +
	"and region from the environment and the AWS profile, as the AWS SDK does."

// locationFlags complete an argument that names where backups are.
type locationFlags struct{ endpoint, region string }

func addLocationFlags(command *cobra.Command) *locationFlags {
	flags := &locationFlags{}
	command.Long = cmp.Or(command.Long, command.Short+".") + "\n\n" + locationHelp
	command.Flags().StringVar(&flags.endpoint, "s3-endpoint", "", "`URL` of the S3 service (default $AWS_ENDPOINT_URL_S3, $AWS_ENDPOINT_URL or that of the AWS profile)")
	command.Flags().StringVar(&flags.region, "s3-region", "", "`NAME` of the bucket's region (default $AWS_REGION, that of the AWS profile, or us-east-1)")
	return flags
}

func (f *locationFlags) openStore(ctx context.Context, location string) (objectstore.Store, error) {
	path, isBucket := strings.CutPrefix(location, "s3://")
	switch {
	case location == "":
		return nil, errors.New("LOCATION is empty")
	case !isBucket && (urlPattern.MatchString(location) || strings.HasPrefix(location, "s3:")):
		return nil, fmt.Errorf("%q is a URL, but only a directory or s3://BUCKET/PREFIX is supported", location)
	case !isBucket && f.endpoint+f.region != "":
		return nil, fmt.Errorf("%q is a directory, but --s3-endpoint and --s3-region need s3://BUCKET/PREFIX", location)
	case !isBucket:
		return objectstore.Directory(location), nil
	}
	name, prefix, _ := strings.Cut(strings.TrimRight(path, "/")+"/", "/")
	return objectstore.OpenConfiguredBucket(ctx, &pb.Bucket{EndpointUrl: f.endpoint, Region: f.region, Name: name, Prefix: prefix})
}

// transferFlags are those of a command that copies files.
type transferFlags struct {
	*locationFlags
	command   *cobra.Command
	parseRate func() (int64, error)
}

func addTransferFlags(command *cobra.Command) transferFlags {
	return transferFlags{addLocationFlags(command), command, addRateFlag(command)}
}

// addRateFlag returns a function that gives backup.Options.BytesPerSecond.
func addRateFlag(command *cobra.Command) func() (int64, error) {
	rate := command.Flags().String("rate", "", "copy at most `SIZE` of files a second, for example 200MiB")
	return func() (int64, error) {
		bytesPerSecond, err := humanize.ParseBytes(strings.TrimSuffix(*rate, "/s"))
		if *rate != "" && (err != nil || bytesPerSecond < backup.MinBytesPerSecond || bytesPerSecond > math.MaxInt64) {
			return 0, fmt.Errorf("--rate is %q, expected a size of at least %s", *rate, humanize.IBytes(backup.MinBytesPerSecond))
		}
		return int64(bytesPerSecond), nil
	}
}

// runTransfer displays the progress of operate, which returns the summary.
func (f transferFlags) runTransfer(action, location string, operate func(objectstore.Store, backup.Options, *progressDisplay) (string, error)) error {
	store, err := f.openStore(f.command.Context(), location)
	if err != nil {
		return err
	}
	bytesPerSecond, err := f.parseRate()
	if err != nil {
		return err
	}
	progress := &backup.Progress{}
	display := startProgressDisplay(f.command.ErrOrStderr(), action, &progress.CopiedBytes, &progress.TotalBytes, progressbar.OptionShowBytes(true))
	summary, err := operate(store, backup.Options{BytesPerSecond: bytesPerSecond, Progress: progress}, display)
	display.stopDisplay()
	if err == nil {
		display.printMessage(summary)
	}
	return err
}

// followTable runs until the command is stopped.
func (f transferFlags) followTable(run *invocation, tableName, location string, backupInterval time.Duration) error {
	store, err := f.openStore(f.command.Context(), location)
	options := backup.FollowOptions{BackupInterval: backupInterval}
	if err == nil {
		options.BytesPerSecond, err = f.parseRate()
	}
	if err != nil {
		return err
	} else if backupInterval < time.Second {
		return fmt.Errorf("--interval is %v, expected at least 1s", backupInterval)
	}
	return runConsumer(f.command, "backup to "+store.String(), true, func(monitor *consumer.Monitor) error {
		options.Monitor = monitor
		return backup.Follow(run.ctx, run.client, tableName, store, options)
	})
}

func describeFiles(fileCount int, sizeBytes int64) string {
	return fmt.Sprintf("%s (%s)", english.Plural(fileCount, "file", ""), humanize.IBytes(uint64(sizeBytes)))
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup TABLE LOCATION", Short: "Copy a table, as it is at one instant, to a directory or to S3", Args: requireArguments(2, 2),
		Long: "Take a snapshot of TABLE, and copy those of its files that LOCATION lacks or has damaged. So the same\n" +
			"command continues an interrupted backup. `regiondb backups` lists and prunes the results.\n\n" +
			"With --follow, also store the table's changes every 3 s until the command is stopped, so that\n" +
			"`restore --at` can choose any instant. TABLE needs a change retention. The same command resumes.",
		Example: "  regiondb backup readings /backups/readings\n  regiondb backup readings s3://grid/backups --s3-endpoint https://s3.example.com",
	}
	flags, backupInterval := addTransferFlags(command), time.Hour
	shouldFollow := command.Flags().Bool("follow", false, "keep the backup current until this command is stopped")
	command.Flags().Var((*longDuration)(&backupInterval), "interval", "with --follow: take a new backup this often, which shortens restores")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		if *shouldFollow {
			return flags.followTable(run, arguments[0], arguments[1], backupInterval)
		} else if command.Flags().Changed("interval") {
			return errors.New("--interval needs --follow")
		}
		return flags.runTransfer("backing up", arguments[1], func(store objectstore.Store, options backup.Options, display *progressDisplay) (string, error) {
			created, err := backup.Create(run.ctx, run.client, arguments[0], store, options)
			if errors.Is(err, client.ErrTableNotFound) && (arguments[0] == "list" || arguments[0] == "prune") {
				err = fmt.Errorf("%w; did you mean `regiondb backups %s`?", err, arguments[0])
			}
			return fmt.Sprintf("backed up %s as %s; copied %s in %.2fs", describeFiles(created.FileCount, created.SizeBytes), created.ID,
				describeFiles(created.CopiedFileCount, created.CopiedBytes), time.Since(display.startTime).Seconds()), err
		})
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore TABLE LOCATION", Short: "Verify a backup, and create a table from it or replace a key range", Args: requireArguments(2, 2),
		Long: "Create TABLE as of the latest instant in LOCATION. With a key range or --all, TABLE may exist: its\n" +
			"rows in the range are replaced, and those that the backup lacks are deleted.",
		Example: "  regiondb restore readings_copy /backups/readings\n  regiondb restore readings /backups/readings --prefix meter-7/",
	}
	var options backup.RestoreOptions
	flags, keys := addTransferFlags(command), addRestoredRangeFlags(command)
	command.Flags().StringVar(&options.ID, "backup", "", "`ID` of a backup, without later changes; or its CLUSTER-TABLE part, for that table's latest state")
	timeText := command.Flags().String("at", "", "restore the table as it was at `TIME` (RFC 3339), which backup --follow has covered")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "verify the backup and write nothing")
	command.Flags().BoolVar(&options.ShouldRemoveTTL, "no-ttl", false, "restore the families without their TTLs, so that no cell of the backup is expired")
	command.Flags().BoolVar(&options.MayKeepExpiredCells, "accept-expired-cells", false, "with --no-ttl, restore a latest state that could have cells that had expired in the source")
	command.Flags().BoolVar(&options.ShouldGrant, "grants", false, "also give clients the rights that they had on the original table")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) (err error) {
		if options.MayKeepExpiredCells && (!options.ShouldRemoveTTL || *timeText != "") {
			return errors.New("--accept-expired-cells needs --no-ttl, and excludes --at")
		}
		options.Keys, options.MayReplaceRows, err = keys.parseRestoredRange()
		if err == nil && *timeText != "" {
			if options.At, err = parseInstant("at", *timeText); err == nil && options.At.IsZero() {
				err = fmt.Errorf("--at is %s, which no backup covers", *timeText)
			}
		}
		if err != nil {
			return err
		}
		var restored backup.Restored
		var replacedRows string
		options.BeforeReplace = func(backupTime time.Time) {
			replacedRows = describeReplacedRows(run.ctx, run.client.Table(arguments[0]), options.Keys, backupTime)
		}
		err = flags.runTransfer("reading", arguments[1], func(store objectstore.Store, common backup.Options, display *progressDisplay) (_ string, err error) {
			options.Options = common
			restored, err = backup.Restore(run.ctx, run.client, arguments[0], store, options)
			outcome := "restored " + display.describeRate(restored.RowCount) + " from"
			if restored.ChangeCount > 0 {
				outcome = fmt.Sprintf("restored %s and %s in %.2fs from", english.Plural(int(restored.RowCount), "row", ""),
					english.Plural(restored.ChangeCount, "later change", ""), time.Since(display.startTime).Seconds())
			}
			if options.IsDryRun {
				outcome = "verified"
			}
			return fmt.Sprintf("%s %s; backup of %q from %s", outcome, describeFiles(restored.FileCount, restored.SizeBytes), restored.Table, restored.Time.Format(time.RFC3339Nano)), err
		})
		if err == nil && replacedRows != "" {
			fmt.Fprintln(command.ErrOrStderr(), replacedRows)
		}
		if err != nil || options.IsDryRun {
			return err
		}
		expired := client.RestoreResult{ExpiredCellCount: uint64(restored.ExpiredCellCount), IsCountPartial: restored.IsExpiredCountPartial}
		printExpiryWarning(command, expired, "backup", "restore with --no-ttl to keep them")
		if restored.MayHaveExpiredCells {
			fmt.Fprintln(command.ErrOrStderr(), "warning: expiry became held after the backup, or the source's time is ahead of cluster time, "+
				"so the table can also have cells that have expired in the source since the backup")
		}
		for _, name := range slices.Sorted(maps.Keys(restored.Grants)) {
			if right := restored.Grants[name]; !options.ShouldGrant {
				fmt.Fprintln(command.ErrOrStderr(), "not granted without --grants:", formatGrantCommand(arguments[0], name, right))
			} else if err := run.client.Table(arguments[0]).Grant(run.ctx, name, right); err != nil {
				return err
			}
		}
		return nil
	})
}
