# The last comparison of 0.5.0 with 0.4.0

[The manual's table](figures-of-0.4.0.md#against-release-040) is of 70d3f5ff. Later fixes touched the path of a request: [H132](bug-H132-send-buffer-hides-progress.md)'s retried socket writes, [L117](bug-L117-missing-journal-file.md)'s directory syncs, and [B106](bug-B106-reads-of-many-files-exceed-memory.md)'s reservations. So `kobalt-tenth.json` ran again with `--api native`, three times each on f701507 and c804a4df, alternately.

The host was contended: in each run of 82 to 88 s, the 32 virtual cores waited for 370 to 970 s in all. No request failed, and no reply was wrong.

| | 0.4.0 | c804a4df |
| --- | --- | --- |
| Calm read p99, ms | 7.9–34.1 | 9.5–22.4 |
| Calm append median, ms | 4.1–21.6 | 6.1–12.7 |
| Longest read at the crash, ms | 95–259 | 76–300 |
| Cores of all servers and coordinators | 4.64–5.18 | 4.88–5.21 |
| Whole run with its load and final scan, s | 81.7–82.1 | 84.3–87.6 |

Only the duration of a whole run differs beyond the noise, by 5%. The latencies are too noisy to replace the manual's. The gateway was not measured again.
