# Long scans in the Go client

**Result.** The target, 1.25 times the time of 0.5.0 with default options, is **missed**. A long scan of readings takes 0.55 to 0.8 of its time in 0.6.0, which is still 2.5 to 7 times that of 0.5.0 with a small heap. [Allocating the rows](#what-stands-in-the-way), with no request and no decoding, takes up to twice the whole scan of 0.5.0 there, and up to 4 times with a large heap on one core. The one design that came near the target [gave wrong answers](bug-W2700-kept-row-changes-after-scan.md).

**Decision.** Every row is copied. `row.Copier` copies a run of records into a block at once, and writes each `Cell` once, with ordinary stores. The records of a series are formatted by column.

## Method

A program of a user's kind, built against each release, scans a compacted and cached table of one region on a local cluster of that release. It passes each row to a function value, which sums its values, and checks the sum. Readings are 200,000 rows in series of 200. Random keys have four texts, wide rows 200, and blobs 1,000 bytes. The large heap is 128 MiB of small objects with pointers.

The versions alternated three times on a virtual machine with 32 AMD EPYC cores. Four clusters ran at once, each with four cores for its servers, so equal code differs by up to a half. Figures are medians in ns a row, with the range for today's code. *Floor* is a loop that only allocates such blocks, fills their cells and sums them.

| Small heap, one core | 0.5.0 | 0.6.0 | Now | Ratio | Floor | `WithRowReuse`: 0.5.0; 0.6.0; now |
| --- | --- | --- | --- | --- | --- | --- |
| Eight integers | 154 | 948 | 567 (440–688) | 3.7 | 184 | 139; 114; 134 |
| One integer | 53 | 184 | 134 (122–139) | 2.5 | 31 | 45; 62; 68 |
| Two decimals | 49 | 326 | 207 (204–215) | 4.2 | 61 | 50; 113; 92 |
| Eight decimals | 89 | 836 | 638 (596–755) | 7.2 | 178 | 94; 287; 160 |
| Random keys | 107 | 685 | 358 (244–383) | 3.3 | 96 | 135; 140; 128 |
| Wide rows | 2,445 | 17,101 | 12,489 (9,359–12,770) | 5.1 | 4,683 | 2,670; 2,792; 2,602 |
| Blobs | 1,056 | 1,679 | 1,416 (1,349–1,548) | 1.3 | 156 | 1,041; 1,132; 1,219 |

| 0.5.0; 0.6.0; now | Small heap, four cores | Large heap, one core | Large heap, four cores |
| --- | --- | --- | --- |
| Eight integers | 168; 1,054; 667 | 128; 1,122; 790 | 134; 644; 350 |
| One integer | 62; 231; 167 | 50; 261; 177 | 61; 159; 96 |
| Two decimals | 69; 407; 259 | 45; 386; 266 | 69; 213; 132 |
| Eight decimals | 130; 1,277; 787 | | |
| Random keys | 133; 614; 420 | 99; 688; 479 | 140; 329; 244 |
| Wide rows | 2,356; 21,333; 19,228 | 1,942; 25,783; 17,282 | 2,127; 13,648; 9,656 |
| Blobs | 929; 1,589; 1,627 | | |

With `WithRowReuse` on four cores, readings take 0.9 to 1.5 times as long as in 0.5.0. A loop that keeps every row, which needed `Clone` in 0.5.0, takes 0.3 to 0.9 of its time there, and 1.1 for blobs.

**Cost.** A row of eight integers allocates 813 bytes instead of 778, because its record is copied whole.

## What stands in the way

`Row.Cells` is a `[]Cell`, and a `Cell` has 80 bytes with three pointers. So a row of eight integers needs 742 bytes of new memory, where 0.5.0 allocated none. The collector does not scan garbage, but each allocated byte brings the next collection nearer.

- **With a small heap** a collection follows every 2 MB, which is 2,500 rows. On a busy Intel machine, 39% of a scan is allocation and marking, and 18% write barriers. Filling cells takes 12%, decoding series 11%, and copying bytes 6%.
- **With a large heap** each allocated byte pays for marking one of the program's. The floor on one core is 546 ns for eight integers and 118 for two decimals, or 4.3 and 2.6 times the scan of 0.5.0.
- **More cores do not help a small heap.** The floor of eight integers on four cores is 288 ns from one goroutine, and 340 from four. That is why rows are not built on other goroutines.

With a small heap on one core, the floor of narrow rows is within 1.25 times, but their decoding is not: one integer and two decimals take 1.5 and 1.8 times as long even with `WithRowReuse`. Only a smaller `Cell`, or a scan that yields columns, would meet the target, and either is a new API.

## Designs

The figures from a lighter run on the same machine are marked with an asterisk; there 0.5.0 took 117 ns for eight integers and 50 for two decimals. *Intel* figures are the lowest times of alternating runs on a busy machine.

| Design | Result | Decision |
| --- | --- | --- |
| **Copy records, then write each cell once** (fd57dc1b, 53892641). 0.6.0 unpacked a row, and then copied three fields of each cell. | With the next two lines, the tables above. Intel: eight integers 615 to 365. | Kept |
| **Copy a run of records at once**, not row by row | Intel: one integer 106 to 72, two decimals 188 to 140. No gain for eight integers or wide rows. | Kept |
| **An AVX2 kernel for decimal cells, and keys that repeat only their last word** (a1bcea0c) | Intel, with `WithRowReuse`: eight decimals 163 to 117, two 82 to 72. Records with ISO times take 22 ns instead of 61. Digits in keys gain about a tenth. | Kept |
| Reuse the page if escape analysis leaves a probe row on the stack (fd57dc1b, removed in a144f270) | \*A loop that keeps nothing: eight integers 110, one 60, two decimals 72 and eight 145, or 0.8 to 1.4 times 0.5.0 in that loop. No gain through a function value. | [Unsound](bug-W2700-kept-row-changes-after-scan.md) |
| Store the pointers as integers, without write barriers (fd57dc1b, removed in 53892641) | \*Eight integers 437 to 315, two decimals 167 to 119. With the large heap 551 to 469, and 204 to 176. | It breaks the rules of package `unsafe` in the user's process |
| Unpack a series by column, without its records (6ee204ca, removed in 3f8cd6a7) | \*Two decimals 167 to 144, and with `WithRowReuse` 69 to 62. Eight integers 437 to 408, with the large heap 551 to 639, and 900 bytes a row. | No gain for the main job, and a second decoder |
| Blocks of 32 or 128 KiB | Intel: within 4% for readings, and 6% for wide rows | A kept row would retain more |
| An unused allocation of 16 MiB, which postpones collections | Small heap, four cores: eight integers 667 to 346, two decimals 259 to 150. One core: 371 and 164. | Not built. It would change the memory of the user's whole process. `GOGC=400` gives 385 and 159 on four cores, and the manual says so. |
| Names that rows share | By arithmetic 3% of the bytes | Not built. Changing one row would change others. |
| Bytes that are not zeroed | All zeroing is 7% of the profile, and five sixths of it are cells, which must be zero | Not built |
| Cells in memory that the collector does not scan | | Not built. A slice that the caller stores in a cell would be freed. |

**Wrong guesses.** I took "the probe stays on the stack" for a proof that a loop keeps nothing; a tester refuted that within ten minutes. I also expected the decoding by column to halve a row's time, from a count of instructions.

## `bench` with the client's defaults

Since 80638d7a the generators own their rows. `scan-only.json` ran three times for each line, alternately, with all processes on three cores of a busy machine.

| | Generator's cores | Median scan, ms | p99, ms |
| --- | --- | --- | --- |
| `WithRowReuse` | 0.16–0.18 | 2.5–3.5 | 14–22 |
| The defaults, with the client of 0.6.0 | 0.43–0.45 | 7.0–8.2 | 52–62 |
| The defaults, with today's rows | 0.35–0.37 | 5.5–6.5 | 43–46 |

Scan latencies and the generators' CPU time therefore do not compare across that commit.
