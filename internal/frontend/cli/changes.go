package cli

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

// cursorSaveInterval bounds what a killed `changes` prints again.
const cursorSaveInterval = time.Second

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "changes TABLE", Short: "Print the changes of a table that has a change retention", Args: requireArguments(1, 1),
		Long: "Print the retained changes of a table up to now, in order for each row. An existing --cursor file\n" +
			"takes the place of --since and of the key range.",
		Example: "  regiondb changes readings --since 2027-01-08T09:30:00Z\n  regiondb changes readings --cursor billing.cursor --follow --json",
	}
	format, bounds, flags := addRowFormatFlags(command), addRangeFlags(command), command.Flags()
	sinceText := flags.String("since", "", "start at `TIME` (RFC 3339); by default at the oldest retained change")
	cursorPath := flags.String("cursor", "", "resume from `FILE` if it exists, and keep it current")
	shouldFollow := flags.Bool("follow", false, "go on until interrupted")
	forgottenName := flags.String("forget", "", "print nothing, and stop reporting the lag of `CONSUMER`, as named in the status")
	command.MarkFlagsMutuallyExclusive("forget", "follow")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		if flags.Changed("forget") {
			return run.client.Table(arguments[0]).ForgetConsumer(run.ctx, *forgottenName)
		}
		keys, err := bounds.parseRange(format.byteNotation)
		if err != nil {
			return err
		}
		cursor := client.NewChangeCursor(keys, 0)
		if *sinceText != "" {
			since, err := parseInstant("since", *sinceText)
			if err != nil {
				return err
			}
			cursor = client.NewChangeCursor(keys, max(since.UnixMicro()-1, 1))
		}
		file := cursorFile{path: *cursorPath, cursor: cursor}
		if err := file.loadCursor(); err != nil {
			return err
		}
		options := client.ChangeOptions{Follow: *shouldFollow}
		if *shouldFollow && *cursorPath != "" { // Only such a consumer is expected to keep running.
			options.Consumer = "changes --cursor " + *cursorPath
		}
		for batch, err := range run.client.Table(arguments[0]).ReadChanges(run.ctx, file.cursor, options) {
			if err != nil && *shouldFollow && run.ctx.Err() != nil {
				break
			} else if err != nil {
				return errors.Join(err, file.saveCursor())
			}
			if err := format.printChanges(run.printer, batch.Changes); err != nil {
				return err
			}
			if file.cursor, file.isUnsaved = batch.Cursor, true; time.Since(file.saveTime) >= cursorSaveInterval {
				if err := file.saveCursor(); err != nil {
					return err
				}
			}
		}
		return file.saveCursor()
	})
}

// cursorFile stores a cursor as JSON, unless its path is empty.
type cursorFile struct {
	path      string
	cursor    client.ChangeCursor
	isUnsaved bool
	saveTime  time.Time
}

func (f *cursorFile) loadCursor() error {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if f.cursor = (client.ChangeCursor{}); err == nil {
		err = json.Unmarshal(data, &f.cursor)
	}
	if err != nil {
		return fmt.Errorf("read the cursor in %s: %w", f.path, err)
	}
	return nil
}

func (f *cursorFile) saveCursor() error {
	if f.path == "" || !f.isUnsaved {
		return nil
	}
	f.isUnsaved, f.saveTime = false, time.Now()
	file, err := os.Create(f.path + ".tmp")
	if err == nil {
		err = cmp.Or(json.NewEncoder(file).Encode(f.cursor), file.Sync(), file.Close())
	}
	if err == nil {
		err = os.Rename(file.Name(), f.path)
	}
	if err != nil {
		return fmt.Errorf("save the cursor: %w", err)
	}
	return nil
}

type jsonColumn struct {
	Family    string `json:"family"`
	Qualifier string `json:"qualifier"`
}

// appendJSONChange gives a change of several rows the start of its range as the key. Only the rare
// members use reflection.
func appendJSONChange(line []byte, change *client.Change) (_ []byte, err error) {
	appendMember := func(name string, isPresent bool, getValue func() any) {
		if isPresent && err == nil {
			var encoded []byte
			encoded, err = json.Marshal(getValue())
			line = fmt.Appendf(line, `,"%s":%s`, name, encoded)
		}
	}
	line = append(append(append(line, `{"kind":"`...), change.Kind...), `","time":"`...)
	line = append(appendMicroseconds(line, change.Time), '"')
	if change.Index > 0 {
		line = strconv.AppendUint(append(line, `,"index":`...), change.Index, 10)
	}
	key := change.Key
	if key == nil {
		key = change.Keys.Start
	}
	line = append(base64.StdEncoding.AppendEncode(append(line, `,"key":"`...), key), '"')
	appendMember("end_key", len(change.Keys.End) > 0, func() any { return change.Keys.End })
	appendMember("deletes_row", change.DeletesRow, func() any { return true })
	appendMember("deleted_families", len(change.DeletedFamilies) > 0, func() any {
		var names []string
		for _, family := range change.DeletedFamilies {
			names = append(names, string(family))
		}
		return names
	})
	appendMember("deleted_columns", len(change.DeletedColumns) > 0, func() any {
		var columns []jsonColumn
		for _, column := range change.DeletedColumns {
			columns = append(columns, jsonColumn{string(column.Family), base64.StdEncoding.EncodeToString(column.Qualifier)})
		}
		return columns
	})
	appendMember("families", len(change.Families) > 0, func() any { return encodeFamilies(change.Families) })
	if len(change.Cells) > 0 && err == nil {
		line, err = bulk.AppendJSONCells(append(line, ','), change.Cells)
	}
	return append(line, '}'), err
}

// printChanges flushes the output, so that a cursor never passes a change that was not printed.
func (f rowFormat) printChanges(output printer, changes []client.Change) (err error) {
	var line []byte
	for index := range changes {
		if !*f.isJSON {
			line = f.appendChange(line[:0], &changes[index])
		} else if line, err = appendJSONChange(line[:0], &changes[index]); err != nil {
			return err
		}
		line = append(line, '\n')
		_, _ = output.output.Write(line) // Flush reports the error.
	}
	return output.output.Flush()
}

func (f rowFormat) appendChange(line []byte, change *client.Change) []byte {
	line = append(append(append(appendMicroseconds(line, change.Time), "  "...), change.Kind...), "  "...)
	if change.Key == nil {
		line = append(line, describeRange(f.byteNotation, change.Keys)...)
	} else {
		line = f.appendBytes(line, change.Key)
	}
	if change.DeletesRow && change.Kind == client.ChangePut {
		line = append(line, "  -*"...)
	}
	for _, family := range change.DeletedFamilies {
		line = appendEscaped(append(line, "  -"...), family)
	}
	for _, column := range change.DeletedColumns {
		line = f.appendColumn(append(line, "  -"...), column)
	}
	for _, cell := range change.Cells {
		line = f.appendBytes(append(f.appendColumn(append(line, "  "...), cell.GetColumn()), '='), cell.Value)
	}
	for _, family := range change.Families {
		line = append(append(line, "  "...), describeFamily(family)...)
	}
	return line
}
