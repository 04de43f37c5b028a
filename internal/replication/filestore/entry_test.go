package filestore

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONLogNamesTheFile(t *testing.T) {
	var output strings.Builder
	slog.New(slog.NewJSONHandler(&output, nil)).Warn("local copy is damaged", "file", fileID{incarnation: 7, number: 12})
	require.Contains(t, output.String(), `"file":"7-12"`)
}
