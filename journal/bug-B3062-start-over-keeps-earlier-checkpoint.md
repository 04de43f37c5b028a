# B3062: `--start-over` left the checkpoint of 0.6.0

Status: fixed.

- **Found by:** a model that tried to break the fix of [B3120](bug-B3120-earlier-checkpoint-is-refused.md), which was incomplete.
- **Symptom:** The import succeeded, but the next file was refused for "another release's" import.
- **Cause:** Only a resumed run looked for a checkpoint under its earlier name.
- **Fix:** Every completed import of those rows removes it.
- **Cost:** An import lists the checkpoint directory at its end.
- **Test:** `TestImportThatStartsOverRemovesTheCheckpointOfVersion2`.
