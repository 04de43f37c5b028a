package console

import (
	"html/template"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var templateFunctions = template.FuncMap{
	"formatKey":                formatKey,
	"formatBytes":              humanize.IBytes,
	"formatCount":              func(count uint64) string { return humanize.Comma(int64(count)) },
	"formatDeclareGoneCommand": clientrpc.FormatDeclareGoneCommand,
	"formatRate":               formatRate,
	"formatTime":               func(microseconds int64) string { return time.UnixMicro(microseconds).UTC().Format(time.DateTime) },
	"formatState": func(state pb.Server_State) string {
		return strings.ToLower(strings.TrimPrefix(state.String(), "STATE_"))
	},
}

// formatKey spells a key as the inside of a Go string literal, which parseKey
// reads back.
func formatKey(key []byte) string {
	quoted := strconv.Quote(string(key))
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func parseKey(text string) ([]byte, error) {
	key, err := strconv.Unquote(`"` + strings.ReplaceAll(text, `"`, `\"`) + `"`)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, `key %q has an invalid escape: write a byte as \xff and a backslash as \\`, text)
	}
	return []byte(key), nil
}

func formatRate(rate float64) string {
	return humanize.Comma(int64(math.Round(rate)))
}
