# The engine against Pebble

**Result.** The engine of release 0.2.0 met its four goals against Pebble. Pebble wins on partly updated rows, because regiondb does not read a row to write it, and narrowly on column ranges. The [merge has changed since](merged-backlog.md), which made a scan over 31 files with deletes slower.

The goals were gets twice as fast as Pebble on one file and five times on 31 files with deletes, and scans twice as fast
on both. [peers/pebble](../peers/pebble/README.md) has the method. The steps are in [scan-merge.md](scan-merge.md),
[get-filters.md](get-filters.md), [short-scans.md](short-scans.md) and [wide-rows.md](wide-rows.md).

These are local timings at a2d9007 on a shared, loaded 32-vCPU machine: `go run . -duration 100ms -rounds 7`, seven
processes side by side, median and range. The ratio is Pebble's median over regiondb's.

| dataset | operation | regiondb, ns | Pebble, ns | ratio |
| --- | --- | --- | --- | --- |
| 1 file | stored KiB | 52278.4 | 54652.6 | 1.0 |
| 1 file | get | 2297.4 (1538-2616) | 4807.7 (4203-5183) | 2.1 |
| 1 file | get, absent | 439.6 (429-468) | 1679.4 (1559-1716) | 3.8 |
| 1 file | get, 2 columns | 2933.0 (2795-3212) | 4955.7 (4738-5108) | 1.7 |
| 1 file | scan, per row | 32.4 (28-43) | 79.3 (65-144) | 2.4 |
| 1 file | reverse scan, per row | 52.8 (48-60) | 196.1 (185-219) | 3.7 |
| 1 file | scan of 2 columns, per row | 79.5 (75-87) | 123.1 (119-133) | 1.5 |
| 1 file | reverse scan of 1 | 797.5 (755-1293) | 2141.4 (2084-2601) | 2.7 |
| 1 file | reverse scan of 10 | 1103.7 (1037-1462) | 2975.7 (2820-3333) | 2.7 |
| 31 files, deletes | stored KiB | 58283.8 | 61770.6 | 1.1 |
| 31 files, deletes | get | 3272.8 (2380-3858) | 23350.0 (16353-25417) | 7.1 |
| 31 files, deletes | get, absent | 1265.2 (1157-1305) | 36386.1 (35550-37086) | 28.8 |
| 31 files, deletes | get, 2 columns | 2859.8 (2521-4910) | 20201.0 (16393-25131) | 7.1 |
| 31 files, deletes | scan, per row | 181.3 (122-193) | 401.4 (313-546) | 2.2 |
| 31 files, deletes | reverse scan, per row | 130.2 (118-201) | 438.5 (379-690) | 3.4 |
| 31 files, deletes | scan of 2 columns, per row | 116.8 (112-225) | 257.0 (246-488) | 2.2 |
| 31 files, deletes | reverse scan of 1 | 1472.0 (1419-1623) | 73215.4 (58984-85673) | 49.7 |
| 31 files, deletes | reverse scan of 10 | 2706.5 (2501-6341) | 119211.3 (69076-131122) | 44.0 |
| 64 files, deletes | stored KiB | 57794.1 | 60828.0 | 1.1 |
| 64 files, deletes | get | 3913.3 (2934-4196) | 44066.1 (28828-47111) | 11.3 |
| 64 files, deletes | get, absent | 1626.2 (1055-1952) | 58106.6 (50985-74756) | 35.7 |
| 64 files, deletes | get, 2 columns | 3864.4 (3178-4811) | 34517.6 (28536-42738) | 8.9 |
| 64 files, deletes | scan, per row | 156.9 (147-188) | 364.9 (350-406) | 2.3 |
| 64 files, deletes | reverse scan, per row | 192.7 (157-247) | 544.0 (470-796) | 2.8 |
| 64 files, deletes | scan of 2 columns, per row | 271.8 (167-293) | 734.9 (366-759) | 2.7 |
| 64 files, deletes | reverse scan of 1 | 1713.8 (1544-1995) | 181932.2 (151887-252312) | 106.2 |
| 64 files, deletes | reverse scan of 10 | 2752.8 (2504-5644) | 161608.8 (153562-202011) | 58.7 |
| 128 files, deletes | stored KiB | 56606.2 | 58824.8 | 1.0 |
| 128 files, deletes | get | 6095.1 (5782-6396) | 81206.8 (79452-83249) | 13.3 |
| 128 files, deletes | get, absent | 3110.9 (3002-3554) | 152016.8 (147765-157664) | 48.9 |
| 128 files, deletes | get, 2 columns | 4236.8 (3602-6262) | 67048.6 (54231-92098) | 15.8 |
| 128 files, deletes | scan, per row | 198.9 (153-301) | 512.3 (384-960) | 2.6 |
| 128 files, deletes | reverse scan, per row | 315.5 (220-353) | 1010.3 (573-1074) | 3.2 |
| 128 files, deletes | scan of 2 columns, per row | 163.4 (159-197) | 367.2 (350-437) | 2.2 |
| 128 files, deletes | reverse scan of 1 | 1311.3 (1148-2122) | 327794.6 (240795-447737) | 250.0 |
| 128 files, deletes | reverse scan of 10 | 2349.6 (1835-3556) | 300291.2 (215805-371048) | 127.8 |
| backlog control | stored KiB | 4007.0 | 4182.2 | 1.0 |
| backlog control | get | 1036.6 (908-1590) | 4430.0 (4068-5466) | 4.3 |
| backlog control | get, status row | 1868.4 (1839-1874) | 741.7 (730-753) | 0.4 |
| backlog control | reverse scan of 1 | 1457.7 (932-1644) | 9249.4 (5940-12242) | 6.3 |
| backlog control | scan, per row | 55.5 (54-59) | 159.9 (156-167) | 2.9 |
| backlog of 32 | stored KiB | 8582.6 | 8802.9 | 1.0 |
| backlog of 32 | get | 2452.6 (1496-2506) | 32343.3 (24864-33842) | 13.2 |
| backlog of 32 | get, status row | 1239.2 (1225-1922) | 517.8 (507-622) | 0.4 |
| backlog of 32 | reverse scan of 1 | 1675.8 (1549-1780) | 125227.2 (110574-168564) | 74.7 |
| backlog of 32 | scan, per row | 388.7 (280-644) | 872.7 (527-1084) | 2.2 |
| backlog of 64 | stored KiB | 13150.7 | 13428.9 | 1.0 |
| backlog of 64 | get | 1722.5 (1607-2288) | 32800.4 (32123-48732) | 19.0 |
| backlog of 64 | get, status row | 1301.7 (1251-1724) | 554.3 (490-787) | 0.4 |
| backlog of 64 | reverse scan of 1 | 954.2 (921-1523) | 153642.0 (142076-253964) | 161.0 |
| backlog of 64 | scan, per row | 599.6 (544-835) | 1253.0 (1188-1814) | 2.1 |
| backlog of 128 | stored KiB | 22250.9 | 22676.5 | 1.0 |
| backlog of 128 | get | 3708.7 (3597-4196) | 106112.1 (105840-118608) | 28.6 |
| backlog of 128 | get, status row | 1962.1 (1231-1997) | 697.6 (520-733) | 0.4 |
| backlog of 128 | reverse scan of 1 | 1470.4 (1436-1529) | 526737.2 (442701-589281) | 358.2 |
| backlog of 128 | scan, per row | 611.0 (538-657) | 1433.0 (1296-1560) | 2.3 |
| wide rows, 200,000 columns | stored KiB | 7559.7 | 13794.0 | 1.8 |
| wide rows, 200,000 columns | get, newest of 10 columns | 26380.8 (21293-32291) | 14116.0 (12236-19211) | 0.5 |
| many versions, 1,000 | stored KiB | 6153.7 | 11947.3 | 1.9 |
| many versions, 1,000 | get, newest of 8 columns | 33339.6 (28947-35617) | 68048.1 (63795-71297) | 2.0 |

The four goals hold in this run: 2.1, 7.1, 2.4 and 2.2. Three of them hold by less than the machine's noise. The first
version (009df6e), on the same machine under more load, had 1.3, 5.8, 3.5 and 0.8.

Misses:

- A get on the backlog of 32 took 2.4 times its control, against a goal of 2. It reads two blocks for an overwritten
  row, and the files are twice as large. The status row and the newest reading are within the goal.
- A status row is slower than in Pebble. Its two-column update is merged with the stored row at each read, whereas the
  Pebble driver reads and rewrites the whole row when it writes.
- A column range of a wide row is twice as slow as in Pebble.

## On a machine with no other user

`go run . -duration 100ms -rounds 15` on a 32-vCPU AMD EPYC, beside cluster benchmarks on other cores, without
the [compaction in memory](merged-backlog.md) of that time. Each figure is Pebble's median over regiondb's in one run.

| Case | 2ae91f2 | d67b5f0 |
| --- | --- | --- |
| 1 file, get | 2.4, 2.4 | 2.5, 2.4, 2.4 |
| 31 files, deletes, get | 8.3, 9.7 | 10.0, 8.5, 8.6 |
| 1 file, scan | 5.5, 4.7 | 3.6, 4.6, 4.1 |
| 31 files, deletes, scan | 3.3, 3.3 | 2.8, 3.3, 3.1 |
| Status row | 0.35, 0.34 | 0.55, 0.54, 0.60 |
| 10 of 200,000 columns | 0.51, 0.50 | 0.73, 0.71, 0.66 |
| Newest of 1,000 versions | 2.2, 2.0 | 1.7, 1.7, 1.7 |

The four goals hold in every run, but no change widened them. Removing a nil check that read the first byte of a cache
segment gained nothing measurable; a get remains a chain of cache misses. The two scan ratios fell although regiondb's own
times did not rise (24-38 against 33-37 ns, and 127-204 against 171-210), and the same holds for many versions (22-38 against 33-35 µs).

An update that only overwrites existing columns is now merged without a sort, which took a status row from 2.9 to 1.7 µs.
It still reads two sources where Pebble's driver reads one. [wide-rows.md](wide-rows.md) has the column ranges.

## The status row

About 40% of this get overlays the update on the stored row, and 25% finds that row. So a free overlay would only draw level. Local timings on a shared machine, as Pebble's time over regiondb's:

| Attempt | Ratio | Outcome |
| --- | --- | --- |
| Before | 0.51-0.6 | |
| Overlay in one pass, without a list of cells | 0.5-0.6 | No gain |
| Copy the untouched cells as they are | 0.7-0.8 | Works only while the row's lowest timestamp survives, as it does in this benchmark. A row whose columns are updated in turn would fall back to the sort |
| Search the index without branches | 0.55-0.62 | A get on one file fell from 1.9-2.1 to 1.8-1.9 |
| Reset the decoders in place | 0.53-0.62 | Kept; within the noise |
| Merge each write with its stored row, as Pebble's driver does (baa96dd, removed in 179903a) | 2.2-2.4 | An overwrite took 7.6-9.1 µs instead of 4.1-4.8; an append's cost was within the noise |
| The same, only if the block is cached | no gain | The benchmark's blocks are not cached when it writes |

Merging at the write wins this case, but moves a lookup and possibly a disk read under the region's mutex, and the main job has three writes for each get of a status row. Writes stay blind, and Pebble keeps the case.

Three alternating runs on a dedicated machine, with the data sets side by side on separate cores:

| Case | d0ee11e | 5157463 |
| --- | --- | --- |
| 1 file, stored bytes | 1.05 | 2.45 |
| 1 file, get | 2.2, 2.5, 2.6 | 2.3, 2.3, 2.3 |
| 31 files, deletes, get | 10.4, 9.7, 10.5 | 10.8, 9.0, 8.4 |
| 1 file, scan | 5.3, 4.4, 5.3 | 4.1, 4.6, 4.0 |
| 31 files, deletes, scan | 2.9, 2.9, 2.8 | 3.1, 2.8, 2.7 |
| Status row | 0.60, 0.61, 0.56 | 0.56, 0.66, 0.66 |
| 10 of 200,000 columns | 0.62, 0.76, 0.62 | 0.95, 0.91, 0.95 |
| Newest of 1,000 versions | 1.8, 1.5, 1.8 | 1.5, 1.6, 1.6 |
