# H2461: range deletions with keys of 2 KB take a server to 1.3 to 1.9 times its budget

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Range deletions with keys of 2 KB take a server to 1.3 to 1.9 times its budget.
- **Cause,** in that model's words, with the line numbers of 0.6.0: a compaction builds two blocks whole, and charges neither. One is the metadata with all range tombstones (`Writer.Finish`, 120 MB; `Warm` decodes it again, 67 to 86 MB). The other is the request ids of all inputs (`dedup.Block.AddEntry` in `compactFiles`, 94 MB).
- **Test:** The script `deletions/range-deletions-exceed-memory`, which is expected to fail.
