package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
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

// jsonChange has the start of its range as the key of a change of several rows.
type jsonChange struct {
	Kind            client.ChangeKind `json:"kind"`
	Time            string            `json:"time"`
	Index           uint64            `json:"index,omitempty"`
	Key             []byte            `json:"key"`
	EndKey          []byte            `json:"end_key,omitempty"`
	DeletesRow      bool              `json:"deletes_row,omitempty"`
	DeletedFamilies []string          `json:"deleted_families,omitempty"`
	DeletedColumns  []jsonColumn      `json:"deleted_columns,omitempty"`
	Cells           []jsonCell        `json:"cells,omitempty"`
	Families        []jsonFamily      `json:"families,omitempty"`
}

type jsonColumn struct {
	Family    string `json:"family"`
	Qualifier []byte `json:"qualifier"`
}

type jsonCell struct {
	jsonColumn
	Timestamp int64  `json:"timestamp"`
	Value     []byte `json:"value"`
}

// replaceNil makes JSON encode empty bytes as a string, not as null.
func replaceNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func formatMicroseconds(unixMicroseconds int64) string {
	return time.UnixMicro(unixMicroseconds).UTC().Format(microsecondLayout)
}

func encodeChange(change *client.Change) jsonChange {
	encoded := jsonChange{
		Kind: change.Kind, Time: formatMicroseconds(change.Time), Index: change.Index, Key: change.Key, EndKey: change.Keys.End,
		DeletesRow: change.DeletesRow, Cells: make([]jsonCell, len(change.Cells)), Families: encodeFamilies(change.Families),
	}
	if change.Key == nil {
		encoded.Key = replaceNil(change.Keys.Start)
	}
	for _, family := range change.DeletedFamilies {
		encoded.DeletedFamilies = append(encoded.DeletedFamilies, string(family))
	}
	for _, column := range change.DeletedColumns {
		encoded.DeletedColumns = append(encoded.DeletedColumns, jsonColumn{string(column.Family), replaceNil(column.Qualifier)})
	}
	for index, cell := range change.Cells {
		encoded.Cells[index] = jsonCell{jsonColumn{string(cell.Family), replaceNil(cell.Qualifier)}, cell.Timestamp, replaceNil(cell.Value)}
	}
	return encoded
}

// printChanges flushes the output, so that a cursor never passes a change that was not printed.
func (f rowFormat) printChanges(output printer, changes []client.Change) error {
	encoder := json.NewEncoder(output.output)
	for index := range changes {
		if !*f.isJSON {
			output.printLine("%s  %s  %s", formatMicroseconds(changes[index].Time), changes[index].Kind, f.describeChange(&changes[index]))
		} else if err := encoder.Encode(encodeChange(&changes[index])); err != nil {
			return err
		}
	}
	return output.output.Flush()
}

func (f rowFormat) describeChange(change *client.Change) string {
	parts := []string{f.formatBytes(change.Key)}
	if change.Key == nil {
		parts[0] = describeRange(f.byteNotation, change.Keys)
	}
	if change.DeletesRow && change.Kind == client.ChangePut {
		parts = append(parts, "-*")
	}
	for _, family := range change.DeletedFamilies {
		parts = append(parts, "-"+escapeText(string(family)))
	}
	for _, column := range change.DeletedColumns {
		parts = append(parts, "-"+escapeText(string(column.Family))+":"+f.formatBytes(column.Qualifier))
	}
	for _, cell := range change.Cells {
		parts = append(parts, escapeText(string(cell.Family))+":"+f.formatBytes(cell.Qualifier)+"="+f.formatBytes(cell.Value))
	}
	for _, family := range change.Families {
		parts = append(parts, describeFamily(family))
	}
	return strings.Join(parts, "  ")
}
