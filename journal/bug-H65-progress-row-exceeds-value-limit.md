# H65: the progress of `replicate` outgrew its cell

Status: fixed.

- **Found by:** independent model tester, changes.
- **Symptom:** With 800 boundaries of 4,000 bytes, every round failed. After the first fix, so did the command from about 4,000 random keys of that length.
- **Cause:** The JSON has each boundary four times, in base64, and a cell holds 16 MiB.
- **Fix:** A progress above 1 MiB is compressed, which stores each boundary about once. One that still exceeds a cell is written in [parts](../docs/formats/replication.md), beside those of the stored progress, and a last update names them. Each write is conditional on the row's version, so two processes cannot mix their parts. A reader pins the row.
- **Rejected, on paper:** No encoding shrinks random keys, and a shortened boundary would move rows to another position. Several cells in one mutation reach only 32 MiB.
- **Cost:** None below 16 MiB, where the format is unchanged and needs no migration. Above it, each round stores all boundaries: with 5,801 regions and keys of 4,090 bytes, `replicate --once` of one write took 11 s on three busy cores. Releases up to 0.6.0 refuse such a progress as damaged.
- **Test:** `TestProgressWithLongBoundariesFitsOneCell`, `TestProgressWithThousandsOfLongBoundariesIsStored`, `TestProgressOfEachVersionIsRead`.
