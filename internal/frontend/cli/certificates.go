package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/network/security"
)

func newCertificatesCommand() *cobra.Command {
	var directory string
	var hosts, clientNames []string
	create := &cobra.Command{
		Use:   "create --dir DIRECTORY",
		Short: "Create the authority and the node, admin and client certificates that are missing, and renew old ones",
		Long: "Create the authority and the node, admin and client certificates that are missing,\n" +
			"and renew those that have expired or expire within 30 days.\n" +
			"Pass DIRECTORY/node, DIRECTORY/admin or DIRECTORY/clients/NAME as --certs. Keep DIRECTORY/ca off the nodes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			renewedDirectories, err := security.RenewCertificates(directory)
			for _, renewed := range renewedDirectories {
				fmt.Fprintln(command.OutOrStdout(), "renewed", renewed)
			}
			if err != nil {
				return err
			}
			createdDirectories, err := security.CreateCertificates(directory, hosts, clientNames)
			for _, created := range createdDirectories {
				fmt.Fprintln(command.OutOrStdout(), "created", created)
			}
			return err
		},
	}
	create.Flags().StringVar(&directory, "dir", "", "output directory (required)")
	create.Flags().StringSliceVar(&hosts, "host", nil, "DNS name or IP address by which browsers and Bigtable clients reach nodes")
	create.Flags().StringSliceVar(&clientNames, "client", nil, "name of a client; give it rights with: table grant")
	cobra.CheckErr(create.MarkFlagRequired("dir"))
	return newCommandGroup("certs", "Manage TLS certificates", create, newRevokeCommand())
}

func newRevokeCommand() *cobra.Command {
	var directory string
	revoke := &cobra.Command{
		Use:     "revoke --dir DIRECTORY CERTIFICATE_FILE",
		Short:   "Add a file's admin and client certificates to those that nodes refuse",
		Example: "  regiondb certs revoke --dir certs certs/admin/tls.crt",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := security.RevokeCertificate(directory, arguments[0])
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "to take effect, copy", path, "into the certificate directory of every node and gateway")
			}
			return err
		},
	}
	revoke.Flags().StringVar(&directory, "dir", "", "directory of certs create (required)")
	cobra.CheckErr(revoke.MarkFlagRequired("dir"))
	return revoke
}
