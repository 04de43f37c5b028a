# Scans: packed rows, runs and the order of cursors

**Decision.** A file entry is a whole row in the encoding of a reply, and a scan copies runs of them. The sorted array of cursors that this entry chose has since been replaced by [a tournament tree over undecoded entries](merged-backlog.md).

## Problem

Pebble scans a row in about 90 ns, and in 310 ns when every other row is deleted. With one key per cell it is eight
times slower. The goal was half of Pebble's best case.

## Design

A file entry is a whole row. Its bytes are those of the reply page, and column names are stored once per block and
once per page. When one source wins three times in a row, it copies its rows up to the runner-up's key with one
`memmove` per block. Keys are stored whole: S2 removes their common prefixes, and a scan need not rebuild them. A
million rows take 53.5 bytes each, against 56 in Pebble, which stores no names and no timestamps.

## Changes

`peers/pebble`, ns per returned row. These are local timings on a shared machine whose medians moved by 40% between
identical runs, so each figure is the fastest of 41 rounds, with all versions running side by side. Differences under
about 15% mean nothing.

| Change | Commit | 1 file, 2 columns | 31 files, deletes | Backlog of 32 |
| --- | --- | --- | --- | --- |
| Loser tree with `bytes.Compare` | 009df6e | 108 | 367 | 516 |
| Compare 15 key bytes as two integers; look for a run after three wins, not two | 2fc2281 | 110 | **205** | **378** |
| Project columns inside a run | 650ce21 | **54** | 210 | 341 |
| Replay the tree without branches | 13e86d1 | 56 | 219 | 335 |
| Touch each cache line of a block on entering it | 533b12b | 64 | 226 | **245** |
| Sorted array instead of the tree; decode short records without calls | e6ced02 | 50 | 210 | 310 |
| Copy a run through a newer file's row tombstones | 7d45f6d | 68 | **108** | 316 |

A whole-row scan of one file stayed at 20 to 28 ns throughout. Its profile is memory latency and `memmove`.

## What did not work

Branch-free replay of the tree gained nothing measurable, although the replay was 24% of the backlog profile.

The sorted array was meant to be faster than the loser tree, because two sources that alternate need one or two
comparisons instead of five. It is not: it ties on the deletes, and on the backlog, where 32 sources interleave at
random, it is slower (339-384 ns against 246-280 in a second comparison). A branch-free search (a2d9007) did not close
that gap.

## The first choice

The array stayed, because it has the second and third cursor at hand and can move two cursors at once. That is what
lets a run pass through tombstones, which halves the cost of reading past deletes. With a tree, each block would need
a search of all cursors and a rebuild; that was estimated at 45 ns a row for 31 files and not built. That cost about
100 ns a row on a backlog of random overwrites, until it is compacted. The tree's last commit is 4df5548, and e6ced02
removes it.

A backlog scan therefore cost seven to ten times the engine time of its control, which is a `memmove`.
