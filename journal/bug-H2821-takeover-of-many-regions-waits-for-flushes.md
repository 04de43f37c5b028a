# H2821: after a takeover with 8,000 regions a server, writes waited for up to a minute

Status: fixed before its release.

- **Found by:** the [measurements of replay admission](replay-admission.md#sizes).
- **Symptom:** Four servers of 256 MiB were saturated, and one crashed. All regions were open after 5 s, but the last of one write to each took 43 s, and 61 s on five cores of a busy machine.
- **Cause:** The replays took the memtables to 48% of the engine, and writes are refused from 40%. Four flushes ran at once, each of about 7 KB and 55 ms, so the excess lasted 28 s. The rest was [the starvation of writes](bug-B2822-back-pressure-starves-writers.md) by random refusals.
- **Fix:** While all new writes are refused, four times as many flushes run if each has at most 128 KiB. With the fix of the starvation, the last write took 12.5 s.
- **Rejected:** The further flushes from 30% on, for any region. The takeover took 34 s. But under a continuing load they made files faster than compactions merged them, and a server with 4,000 regions grew to 289 MiB. So only regions with inherited records, or with under two unmerged files, get these slots.
- **Cost:** Up to four times as many commits of manifests, for as long as a server refuses all new writes.
- **Test:** `TestMoreFlushesRunWhileWritesAreRefusedIfAllAreSmall`.
