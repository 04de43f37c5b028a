# The other slowdowns of 0.6.0

**Decision.** A view of a block or of a partition keeps a copy of its last header, and does not parse an equal one again. A search takes the successor of a key as that key's number. A CSV export tests ordinary fields in one pass. The other gaps to 0.5.0 are measured again, and stay.

## Reads of few rows

The program and the machine are those of [long scans](long-scans.md#method), with 5,000 keys or ranges of five rows, and default options. Figures are medians of three runs in µs for each key or range: the whole time, and after the slash the servers' CPU time. Other clusters ran beside these, and equal code differs by up to a third.

| | 0.5.0 | 0.6.0 | Now | Ratio |
| --- | --- | --- | --- | --- |
| Scans from 16 callers: eight integers | 26.8 / 45 | 30.2 / 58 | 32.2 / 53 | 1.2 |
| Two decimals | 21.9 / 36 | 27.5 / 41 | 30.4 / 50 | 1.4 |
| `MultiScan` in random order: eight integers | 8.1 / 6.2 | 13.2 / 8.4 | 12.8 / 8.0 | 1.6 |
| Two decimals | 5.7 / 4.4 | 9.2 / 8.0 | 10.1 / 7.4 | 1.8 |
| In ascending order: eight integers | 8.3 / 6.2 | 13.1 / 7.8 | 12.1 / 7.0 | 1.5 |
| Two decimals | 6.0 / 4.4 | 10.3 / 7.4 | 8.4 / 6.1 | 1.4 |
| `MultiGet` in random order: eight integers | 4.9 / 3.0 | 5.1 / 3.7 | 6.5 / 4.5 | 1.3 |
| Two decimals | 4.1 / 2.6 | 4.5 / 3.5 | 5.1 / 3.9 | 1.2 |
| In ascending order: eight integers | 4.2 / 2.1 | 5.0 / 3.9 | 5.4 / 3.4 | 1.3 |
| Two decimals | 3.5 / 1.9 | 4.7 / 3.5 | 4.6 / 3.4 | 1.3 |
| Bigtable's `ReadRows` of keys, two decimals | 5.9 / 3.2 | 8.0 / 5.2 | 6.7 / 4.3 | 1.1 |

**That run shows no gain beyond its noise, except for `ReadRows`, and random multi-gets look slower.** To separate the changes, the servers of four clusters ran at the same time on one core of a busy Intel machine, three times for 4 s. These are the servers' CPU times relative to 0.5.0:

| | 0.6.0 | Before e3b02694 and 0a5a6895 | With both |
| --- | --- | --- | --- |
| Ascending `MultiGet`: integers; decimals | 1.39–1.86; 1.28–1.62 | 1.37–1.80; 1.27–1.54 | 1.15–1.32; 0.98–1.22 |
| Ascending `MultiScan` | 1.18–1.26; 1.26–1.36 | 1.19–1.28; 1.23–1.45 | 0.97–1.16; 1.06–1.09 |
| Random `MultiGet` | 0.84–1.26; 0.96–1.16 | 0.94–1.10; 0.90–1.15 | 0.88–1.20; 0.99–1.10 |
| Random `MultiScan` | 1.21–1.63; 0.85–1.27 | 1.16–1.60; 0.87–1.22 | 1.26–1.54; 0.76–1.07 |

Only the header concerns multi-gets. The search was 8% of the profile of a `MultiScan`, and was not timed by itself. A random get in `BenchmarkFile` pays up to 6% for the copies of two headers.

A view compares the header's bytes and the encoding's length, from which all its fields follow. Identifying a block by its file and offset would keep the current run too, which is 4% of a get, but pooled views serve several clusters in one test process, and a wrong match would be a wrong answer.

**What remains.** A key in another block parses both headers, which is 16% of its time. A range of a `MultiScan` also [allocates its rows](long-scans.md#what-stands-in-the-way), after its reply has arrived.

## Plain records for earlier clients

`BenchmarkFile` of both builds ran at the same time on one core, three times. Figures are ns a row of a long scan, and version 3 stands for 0.5.0. The gain is that of [formatting by column](long-scans.md#designs).

| | Version 3 | 0.6.0 | Now |
| --- | --- | --- | --- |
| Decimal text | 7–11 | 30–40 | 22–38 |
| Keys with ISO times | 21–26 | 70–106 | 31–50 |
| Integers | 20–31 | 29–31 | 28–43 |

## Commands

The inputs are like those of [the time of every feature](feature-times.md#commands), on eight cores of the AMD machine. Figures are the range of three runs in ms.

| | Readings: 0.5.0; 0.6.0; now | Events: 0.5.0; 0.6.0; now |
| --- | --- | --- |
| `export` as CSV | 222–257; 296–323; 216–296 | 330–384; 309–400; 291–353 |
| Its CPU time | 553–730; 705–775; 441–671 | 1,063–1,131; 988–1,210; 748–878 |
| `restore` | 157–190; 210–307; 193–452 | 251–334; 271–356; 344–397 |
| `region flush` | 176–234; 253–328; 228–337 | 238–297; 115–162; 105–151 |
| `region compact` | 199–239; 119–131; 101–138 | 270–320; 275–398; 295–347 |
| First `count` | 98–111; 42–46; 36–44 | 101–123; 105–159; 115–184 |
| First `aggregate` | 86–113; 41–44; 37–68 | 127–139; 111–177; 126–149 |

Only the export was changed (c32b3eb6). Escaping was 24% of its profile, and looking up column names 12%.

- **A flush** writes whatever the import has left in memory, so its time says little about the writer.
- **The first count of events** reads, decompresses and caches row blocks, as in 0.5.0. Its profile has no work that is new.
- **A restore** spends 22% of the servers' time on the check of the index, which 0.5.0 lacked. Validating each columnar block only once would save 7%, by trusting that both checks read the same blocks; it was not built. `replicate` was not measured again.
