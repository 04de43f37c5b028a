# The time of every feature, against 0.5.0

**Result.** Nothing that was timed fails. The worst gaps were two kinds of SQL query, a bulk import into many regions, and the printing of rows; those are 2 to 80 times faster now. Slower than in 0.5.0 are short reads of columnar files, by a third to a half, long Go scans, and restores. [Their profiles](#profiles-of-the-regressions) led to one gain, a fifth of a restore. [Three costs](#what-remains) still grow faster than their input.

## Commands

d56a5b84 alternated with 0.5.0 three times, on an otherwise idle virtual machine with 32 AMD EPYC cores. The four inputs ran side by side, on eight cores each and one disk. Each had a coordinator, three servers with `--direct`, and a table with a change retention. *Readings* are of 2,000 meters, a third of them at irregular times, with two decimals and a sparse text. *Events* have random keys, two numbers and two texts. No benchmark of the project has either. The reads follow the compaction, each once.

A cell is 0.5.0 → d56a5b84, lowest to highest, in milliseconds. Bold is slower by over a fifth, without an overlap.

| | 2,000 readings | 400,000 readings | 400,000 events | 30,000 events in 512 regions |
| --- | --- | --- | --- | --- |
| `table create` | 55–74 → 63–74 | 52–82 → 59–72 | 56–75 → 63–70 | 163–3,468 → 188–201 |
| `import` | 58–78 → 72–82 | 2,334–2,963 → 2,497–2,859 | 2,328–2,822 → 2,733–2,808 | 223–243 → 254–264 |
| `region flush` | 54–63 → 49–69 | 72–93 → **108–131** | 116–138 → **179–221** | 822–1,587 → 1,487–1,638 |
| `region compact` | 53–56 → 54–62 | 259–338 → 332–401 | 272–330 → 302–353 | 507–697 → 698–724 |
| `count` | 32–44 → 45–48 | 99–123 → 41–54 | 127–159 → **180–210** | 76–94 → **135–140** |
| `aggregate`, grouped | 39–41 → 43–51 | 113–121 → 47–53 | 140–163 → **190–232** | 84–101 → **133–143** |
| `scan` | 37–45 → 41–44 | 464–565 → 280–293 | 726–858 → 351–378 | 125–130 → 79–95 |
| `changes --json` | 43–67 → 51–62 | 1,257–1,526 → 617–709 | 1,636–1,850 → 722–886 | 180–193 → 128–203 |
| `export` as CSV | 42–57 → 49–57 | 225–265 → **299–347** | 311–382 → 359–442 | 104–108 → **129–131** |
| As JSON Lines | 40–50 → 49–57 | 185–196 → 188–239 | 228–336 → 227–272 | 93–109 → 108–125 |
| As Parquet | 74–140 → 78–202 | 652–808 → 662–812 | 772–1,127 → 864–998 | 246–253 → 245–320 |
| `import --bulk` | 76–87 → **93–104** | 781–1,088 → 798–1,051 | 750–995 → 782–902 | 6,048–6,479 → 1,474–1,516 |
| `snapshot create` | 49–57 → 58–66 | 45–53 → 50–56 | 44–48 → 52–76 | 143–172 → 144–181 |
| `snapshot restore` of half | 66–85 → 69–80 | 315–372 → 228–254 | 327–411 → 264–326 | 346–398 → 290–327 |
| `backup` | 92–93 → 96–115 | 103–113 → 100–109 | 168–259 → 230–250 | 466–592 → 557–603 |
| `restore` | 99–107 → 99–112 | 139–237 → **264–316** | 219–657 → 376–429 | 500–540 → 468–535 |
| `replicate --once` | 161–184 → 195–208 | 216–304 → **380–404** | 378–438 → **465–551** | 825–901 → 841–981 |
| `snapshot restore --at` | 168–174 → 164–192 | 3,585–3,865 → 3,457–3,738 | 3,870–4,895 → 3,882–4,005 | 725–869 → 761–771 |
| `table alter` | 1,060–1,067 → 1,067–1,078 | 1,054–1,064 → 1,055–1,063 | 1,053–1,063 → 1,052–1,062 | 1,124–1,159 → 1,154–1,189 |
| `delete-range` of half | 40–53 → 47–55 | 78–93 → 78–91 | 69–108 → 86–96 | 73–84 → **94–100** |
| `table drop` | 48–83 → 61–113 | 64–69 → 64–66 | 52–71 → 56–64 | 83–119 → 121–133 |
| `node drain` | 43–63 → 49–70 | 46–58 → 48–58 | 46–59 → 47–60 | 727–992 → 795–1,003 |
| `status` | 36–49 → 43–51 | 42–44 → 35–52 | 34–48 → 37–49 | 58–70 → 57–82 |

**The hardware's limits**, measured on three shared cores of a like machine, and scaled to these inputs:

| Step | ms | Against it |
| --- | --- | --- |
| Starting the binary | 24–28 | Most of the first column |
| `awk` sums a column of 400,000 readings | 100 | `export` takes 2 to 8 times that, and `scan` 3 |
| Three synced copies of their CSV | 50–60 | With the line above, `import --bulk` takes 6 times that, and `import` 17 |
| Three synced files for each of 512 regions, one after another | 1,000–1,200 | `region flush` and `import --bulk` take 1.4 times that |

## The Go client and the Bigtable API

e2b36604 alternated with 0.5.0 three times, each with its own client and gateway. All processes shared three cores of a busy machine. The table had 100,000 compacted rows of two decimals, in series of 200, and single calls came from 16 callers. Times are in milliseconds. Each release's program also passed against the other's cluster.

| | 0.5.0 | e2b36604 |
| --- | --- | --- |
| `MutateBatch` of 100,000 rows | 675–850 | 778–849 |
| 10,000 `Get` | 108–136 | 99–119 |
| `MultiGet` of 100,000 keys | 253–260 | **299–346** |
| `Scan` of 100,000 rows | 10–12 | **27–36** |
| 10,000 scans of 5 rows | 178–190 | **249–257** |
| The same by one `MultiScan` | 43–54 | **71–83** |
| 10,000 `Mutate` | 1,236–1,305 | 1,221–1,343 |
| With a condition | 1,125–1,271 | 1,211–1,284 |
| 10,000 `Increment` of one row | 1,283–1,307 | 1,297–1,356 |
| A batch of 10,000 columns of one row | 122–129 | 121–151 |
| 100 `DeleteVersions` among 10,000 versions | 1,538–1,625 | 1,551–1,718 |
| 50 writes of 1 MiB | 355–399 | 337–356 |
| 1,000 `DeleteRange` | 137–138 | 137–169 |
| `Scan` after all those writes | 178–198 | **254–269** |
| 50 `CreateTable` | 311–598 | 278–298 |
| Bigtable: 10,000 `ReadRow` | 668–781 | 741–816 |
| `ReadRows` of 10,000 keys | 54–63 | **79–104** |
| Of all rows | 296–344 | 333–370 |
| With a regular expression on keys | 107–137 | 98–156 |
| With a condition and an interleave | 358–419 | 416–455 |
| 10,000 `Apply` with the server's time | 1,799–2,080 | 1,491–1,590 |
| With the client's time | 1,778–1,992 | **2,176–2,325** |
| With a condition | 1,595–1,867 | 1,682–1,888 |
| 10,000 increments | 1,514–1,567 | 1,515–1,582 |
| `ApplyBulk` of 100,000 rows | 1,207–1,385 | 1,179–1,328 |

Three of the regressions are the price of earlier decisions:

- [Columnar blocks](columnar-blocks.md#result): a key of a multi-get costs the servers 4.3 µs instead of 2.6. The search among runs, the block's headers and the decoding each have a sixth of it.
- [Rows belong to the caller](row-ownership.md), unless it asks for `WithRowReuse`.
- A write of the Go Bigtable client takes [two attempts](bigtable-cookies.md).

The first `count` and `aggregate` of events, the flushes, the CSV export and `replicate` were not traced. Twenty counts in a row took 2.5 s in both releases, and 1.5 against 1.4 s on 512 regions.

## Profiles of the regressions

A build without the changes below alternated with 0.5.0 three times, each with its own client, on three cores of a busy machine. The table was like the one above, in one region, and each time is the mean of 5 or 30 repetitions. Times are in milliseconds.

| | 0.5.0 | Now | Client's CPU | Servers' CPU |
| --- | --- | --- | --- | --- |
| `MultiGet` of 100,000 keys in random order | 294–318 | 303–342 | 256–282 → 163–184 | 277–288 → 389–423 |
| In ascending order | 356–377 | **446–478** | 244–271 → 187–208 | 223–230 → 392–438 |
| 10,000 scans of 5 rows | 107–111 | **137–146** | 138–146 → 175–189 | 127–137 → 169–176 |
| The same by one `MultiScan` | 45–54 | **71–74** | 22–43 → 51–56 | 50–58 → 75–80 |
| `Scan` of 100,000 rows | 8 | **34–37** | 7–8 → 54–60 | 5–6 → 5–6 |
| With `WithRowReuse` | 8 | **13** | 7–8 → 14–15 | 5–6 → 4 |

- **A multi-get** spends 22% of the server's time on the partition's runs, 15% on the block's headers and 15% on decoding the row. Each key parses both sets of headers again. Keeping parsed blocks between keys would be a new cache, and was not built.
- **A short scan** spends about 27% of the server's time on decoding its rows, and 18% on the seek. In the client, the copies of a `MultiScan` take 22%, and the garbage collector 24%.
- **A long scan** costs the client 25% for the copies, 32% for the garbage collector and 17% for decoding series. The [copies](row-ownership.md) need 80 bytes with three pointers for each cell.
- **A restore** spent 30% of the servers' time on the check of the index, in one goroutine for each file, before the parallel check of the rows. Each check validates every block, which is 21% together.

| Change, by itself | Before | After | Decision |
| --- | --- | --- | --- |
| Up to eight goroutines check a file's partitions (1ce54efc). Twelve restores of 400,000 readings. | 201–273, median 248 | 172–230, median 200 | Kept. 0.5.0 took 115–146, median 131. |
| The validation of keys formats each prefix once (e955ef09). The same restores. | 240–316 | 244–301 | Removed in eb4fc55b |
| A multi-get does not route a key again while its server's frame is full (accedf8d) | 288–300 | 287–290 | Removed in bc31d250 |
| The copy of a scanned row changes lengths instead of pointers, for fewer write barriers (accedf8d) | 30.5–31.9 | 29.1–31.9 | Removed in bc31d250 |

The index could also be checked beside the rows, or in their halves. Both would read a foreign file through an index that is not yet checked, so neither was built.

## What was changed

Each by itself, on three shared cores, in seconds. A single figure is one run.

| Input | Before | After | Cause |
| --- | --- | --- | --- |
| A correlated subquery on 100,000 rows of 632 meters | 29 | 0.37–0.58 | A query for each row (dbf3f56e) |
| `max` and `avg` over 500 preceding rows, of a million | 17 and 19 | 0.7–0.8 and 2.4–3.7 | The frame was summed for each row (dbf3f56e) |
| `import --bulk` of 100,000 rows into 2,048 regions | 20 | 5.4 | Parts followed only the input's size, so one worker committed all files (3c45ed53) |
| `sql --json` of a million events | 5.9–7.1 | 2.0–2.2 | Reflection for each name and value (5599a36b) |
| `import` of 5,000 files of 20 rows | 4.3–5.0 | 1.9–2.5 | 3,000 layouts of times were built for each file (30d086e2) |
| `scan` of a million readings | 2.0 | 1.0 | Strings for each cell, and a slow layout of the time (c63a5de0) |
| `changes --json` of a million readings | 5.2 | 4.1 | Reflection (c63a5de0) |
| The same | 3.1–4.5 | 2.6–3.3 | The batch's slice grew from nothing in each round (e2b36604) |

## What remains

Every command ran on 100,000 and on a million rows, and the APIs on 30,000 and 300,000. Imports and exports also had tenfold steps in columns, versions of a row, duplicates, the size of values and files, and SQL in the length of an `IN` list. These grow faster than their input:

1. **The change feed after splits.** Each region decompresses the whole change file that it shares with its siblings, and keeps its own keys. Importing a million readings splits a table, in one run into nine regions. Their feed cost the servers 3.3 to 3.6 µs a change, against 0.8 in one region and 1.6 to 2.1 on 0.5.0.
2. **A bulk import's checkpoint** lists every file, and is rewritten twice for each. With 8,192 regions that was 56% of the importer's CPU time, and a million rows took 41 s. A journal of uploads would be a new format.
3. **`DeleteVersions` rewrites its column,** since a tombstone has no time range: 16 ms among 10,000 versions, and 47 among 30,000, as in 0.5.0.

`table alter` takes a second on any table, and `purge-deleted` 1 to 9 s with under 2 s of CPU time, in both releases. Those waits were not traced. SQL that the servers cannot reduce runs on one core: on a million readings, returning all takes 1.3 to 1.5 s, a sort 1.5 to 1.6, and a join with itself 2.6.

## Files as users save them

A CSV file and a JSON Lines file with every column type but `bytea` were imported under a schema in 104 variants: delimiters, encodings, titles, and spellings of numbers and times. None was misread. Of the 31 refusals, two were of `12000.0` in a `bigint` column, as pandas writes it beside a missing value. That is now accepted; `12.000` is not, since it may be thousands. The others name the line and the cause.
