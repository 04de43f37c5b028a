package cli

import (
	"bytes"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestMessageOfAnyCommandDrivesNoTerminal(t *testing.T) {
	var messages bytes.Buffer
	root := NewRootCommand()
	root.SetErr(&messages)
	root.AddCommand(&cobra.Command{Use: "warn", Run: func(command *cobra.Command, _ []string) {
		command.PrintErrln("warning:\tZähler \x1b[2J\r\u009b\x9b")
	}})
	require.NoError(t, executeArguments(t.Context(), root, []string{"warn"}))
	require.Equal(t, "warning:\tZähler "+`\x1b[2J\r\u009b\x9b`+"\n", messages.String())
}
