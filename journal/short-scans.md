# Short scans over many files

**Decision.** Each file stores a few intervals that contain the suffixes of its keys. A scan derives a bound from them, and opens the file only when it reaches that bound.

## Problem

"The newest reading of a meter" is a reverse scan of one row, and is as common as a get. Every file holds every meter,
so neither filters nor a file's first and last key exclude anything. Pebble seeks in all 32 files and takes over 100 µs.

## Options

| Option | Verdict |
| --- | --- |
| Keep the last key of each prefix | Memory per meter and file, and a binary search per file that costs almost as much as the seek. Not built |
| Keep a few intervals that contain the suffix of every key | About 100 bytes per file and no search. Chosen |

The writer learns where to split the keys: at the first byte where no adjacent keys differ, after several have. For
`<meter>#<time>` that is the `#`, and the intervals are the file's times and `#status`. The merge starts each file at
the resulting bound and opens it only when that bound comes first. A wrong split only makes the bound loose. Ids of
varying length get no useful bound, and those files are opened as in any other engine.

## Results

Reverse scan of one row, in ns; local timings on a shared machine, the fastest of 41 rounds in `peers/pebble`.

| Step | Backlog of 32 | 31 files, deletes |
| --- | --- | --- |
| A bound per file | 2,270-2,610 | 2,660-3,380 |
| Plus one joint bound for all but the newest three files (53d328b) | 910-1,420 | 1,510-2,650 |

With a bound per file only one file was opened, but computing and ordering 35 bounds was 80% of the time, and the
control with three files took a third as long. So a scan of up to 32 rows first tries the newest sources and the union
of the other files' intervals, and starts again with every source if it reaches that bound.

## A bug that the model test found

A page could end at the bound of a file that a range tombstone hid. A bound is not a stored key, and the next page's
bound could be just below it, so a reverse scan with a small work limit advanced by almost nothing per page and the
test never finished. Pages now end only at stored keys.
