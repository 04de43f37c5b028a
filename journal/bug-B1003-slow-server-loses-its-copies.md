# B1003: a slow server lost its copies, and its regions returned for minutes

Status: fixed. The fix has not run on those machines.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** An evicted server went from 16.6 to 5 GB under full load. Returns took 3 to 35 s without copies to make, and otherwise up to 354 s, with gaps of up to 76 s.
- **Cause:** Placement ranked an existing copy on a slow server like a new one. So any move replaced that holder at once, also the return of a third server's region, which then copied the whole region. After its grace period, repair replaced the rest. Such returns occupied every stream, while regions that needed no copy waited.
- **Fix:** A slow server keeps its copies and its position in the replica sets, [unless it is the second slow one](bug-H1040-two-slow-holders-leave-no-successor.md). New files still get a substitute, and neither repair nor a move sends it those while another machine can hold them. A return begins with the regions that have missed the fewest bytes.
- **Tests:** `TestSlowServerNeitherLosesNorReceivesCopies` and two mutants. In `TestStopDoesNotWaitForTheCopiesOfAnEvictedServer`, 20 of 20 unchanged regions return beside stalled copies, and none did before. `TestMoveCopiesToASlowServerOnlyIfNoOtherExists` expected the replacement of an existing copy, and now checks a new one. `TestSlowServerGivesUpItsRegionsWhileItHasTheLastCopies` now waits for three live copies instead of the slow one's replacement.
- **Cost:** The regions of a server that stays slow stay with its successors, and only load moves them further. Its copies leave as compactions rewrite them; those wait for it for five minutes, as they did until repair replaced it. A relayed peer is treated likewise.
- **Remainder:** With several servers evicted and their returns slow, single servers owned 260 to 298 regions where the mean was 133, and over 215 for up to five minutes. Only the slow returns are addressed. A clean stop hands regions to their successors whatever those own, and the counts move none that waits to return.
