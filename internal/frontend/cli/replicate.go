package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/replicate"
)

// runConsumer treats a signal as the regular end of a command that follows changes.
func runConsumer(command *cobra.Command, name string, isEndless bool, consume func(*consumer.Monitor) error) error {
	monitor := &consumer.Monitor{Name: name, Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
	err := consume(monitor)
	watermark := monitor.GetWatermark()
	if watermark == 0 {
		return err
	}
	monitor.Logger.Info("stopped", "complete_until", consumer.FormatTime(watermark))
	if isEndless && command.Context().Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func newReplicateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replicate TABLE --to HOST:PORT[,HOST:PORT...]", Short: "Copy a table to another cluster, and keep the copy current", Args: requireArguments(1, 1),
		Long: "Copy TABLE, which needs a change retention, to another cluster, and apply its changes there until\n" +
			"this command is stopped. The same command resumes. The copy refuses other writers until\n" +
			"`regiondb table promote` is run in its cluster.",
		Example: "  regiondb replicate readings --to site2-db1:7101,site2-db2:7101",
	}
	var destination connectionFlags
	var options replicate.Options
	command.Flags().StringVar(&destination.cluster, "to", "", "any servers of the other cluster, as `HOST:PORT[,HOST:PORT...]`")
	command.Flags().StringVar(&destination.certificateDirectory, "to-certs", "", "`DIRECTORY` with the certificates for the other cluster (default: those of this one)")
	command.Flags().BoolVar(&options.IsOnce, "once", false, "end when the copy has every write that was acknowledged before this command")
	parseRate := addRateFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) (err error) {
		if options.Transfer.BytesPerSecond, err = parseRate(); err != nil {
			return err
		}
		if destination.certificateDirectory == "" {
			destination.certificateDirectory = command.Flag("certs").Value.String()
		}
		if destination.timeout, err = command.Flags().GetDuration("timeout"); err != nil {
			return err
		}
		config, err := destination.getConfig()
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		other, err := client.Open(config)
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		defer other.Close()
		defer destination.startCertificateReload(command)()
		return runConsumer(command, "replicate to "+config.Seeds[0], !options.IsOnce, func(monitor *consumer.Monitor) error {
			options.Monitor = monitor
			return replicate.Run(run.ctx, run.client, other, arguments[0], options)
		})
	})
}

func newTablePromoteCommand() *cobra.Command {
	command := &cobra.Command{Use: "promote TABLE", Short: "End the replication into a copy, and let it accept writes", Args: requireArguments(1, 1)}
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		promotion, err := replicate.Promote(run.ctx, run.client, arguments[0])
		switch {
		case err != nil:
			return err
		case !promotion.WasFollower:
			run.printLine("table %s already accepts writes", arguments[0])
		case promotion.MayHaveLostData:
			run.printLine("promoted table %s; it may lack changes of any time, because this cluster has accepted a data loss", arguments[0])
		case promotion.CompleteUntil.IsZero():
			run.printLine("promoted table %s; its progress could not be read from table %s", arguments[0], replicate.ProgressTableName)
		default:
			run.printLine("promoted table %s; to list the changes that it may lack, run in its source's cluster: regiondb changes %[1]s --since %s", arguments[0], promotion.CompleteUntil.UTC().Format(time.RFC3339Nano))
		}
		for _, keys := range promotion.PartialKeys {
			run.printLine("warning: the keys [%q, %q) may hold a part of a later write, such as some of the rows of a range restore; "+
				"restore them from a backup, or repeat that write", keys.Start, keys.End)
		}
		return nil
	})
}
