# One predicate for keys that do not fit

**Decision.** `aggregate.Plan.DecodeKey` decides, on the servers and in the client. A key that does not fit is an error, unless the schema skips other keys, or a skip scan selects the digits that end each key and this key does not end with such digits in the range.

## The problem

`scan` never decoded a key, `aggregate` did so only with some flags, and the servers failed on whichever key they happened to meet ([W2007](bug-W2007-key-time-scan-returns-other-keys.md) to [W2010](bug-W2010-query-depends-on-compaction.md)). Two optimizations made that depend on the files:

- A file stores the range of the numbers that end its keys, and is not opened for another range. It says nothing about keys without such a number.
- After a meter's last selected row, the scan sought the next meter's first selected time. It passed the keys between them only if it had met a row of that meter outside the range.

## Options

| Option | Result |
| --- | --- |
| Open every file unless the schema skips other keys | Exact, and every key is checked. A day's query then seeks each meter in every window: 88 files for seven years. Rejected by that count, without a run. |
| Record in each file whether all its keys have one shape | It needs a new format, and existing files would count as irregular until they are rewritten, which old windows never are. |
| No error at all in a skip scan | The first draft. A schema with the wrong width of the id would then give an empty day without an error, which 0.6.0 reported. |
| An error exactly for the keys that no optimization can pass | Chosen. A key that ends with a time in the range has all its files opened, tombstones included. The seek to the next meter's time is kept only if the schema skips other keys. |

This deletes the second attempt with all files (`ReadsAllFiles`), which existed because a file that was left out could delete the offending row.

## Cost

A key such as `0000000042#1799160300123`, with a time in milliseconds under `{time:unix}`, is left out of a range of times across meters. 0.6.0 reported it only if its file happened to be opened. A query without that range still reports it.

Without `--skip-other-keys`, a meter with rows after the range costs one more seek. `BenchmarkSelectOneDay` showed no difference above its noise on a busy core: 30, 45 and 37 ns a row before, and 30, 46 and 37 after. Both of its ranges end at the last reading, so that seek's own cost is not measured.
