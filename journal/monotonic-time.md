# Cluster time still steps back

**Decision.** A cluster time and a single expiry time that never decrease were prototyped and rejected. Two counter-examples defeat the design, and it would not make the code smaller. [Cluster time](cluster-time.md) stays, and its open bugs were fixed singly. One [model](../internal/testing/timemodel/doc.go) now tests it.

## Problem

Steps, freezes of expiry and repairs appear in 79 files and 69 bugs. A review estimated that 1,800 lines would go with this design:

- If the clocks are behind, cluster time runs slowly until they meet it. Only `clock repair` sets it back.
- One expiry time, which never decreases, replaces the TTL clocks that a freeze stops in each region, snapshot and copy.
- No cell may expire earlier, and no write may wait longer, than on 0.5.0.

## Counter-examples

5ecbbe6c has the prototype, a keeper that runs at 4/5 of the rate instead of stepping back, and 4eef61f6 removes it. It has no stored bound and no repair, which neither script needs. In both, a majority of the clocks steps forwards and is corrected 4 s later. Today's rules pass both.

| Script | Prototype | Why no variant helps |
| --- | --- | --- |
| After a step of 10 minutes, a new table with a TTL of 5 minutes gets cells with correct client timestamps. | The first is refused as already expired. | Other tables have expired cells by the wrong time, so an expiry time that never decreases is at least 10 minutes ahead. Today a new region starts at the corrected time. Google's clients send their own timestamps by default. |
| Two minutes after a step of one minute, a row is written. The table is restored to a wall time after that. | The restore succeeds without the row. | Changes are dated by cluster time, which leads for five times the step. Refusing those instants needs the log of steps that the design removes, and refuses five times as many. |

These follow by reasoning; they were not built:

- **No single frozen time exists.** Servers go on expiring cells without coordinators, so at a full stop their TTL clocks differ by as much as they outlived each other. A frozen time below the highest clock brings cells back. One above the lowest expires cells that 0.5.0 keeps. Stopping expiry at a stored bound would return expired cells whenever the coordinators have no majority.
- **So K10's simpler fix stays wrong.** A read by cluster time, without a stored clock, is undone by a freeze at an earlier time.
- **H67 would remain.** Callers' request ids carry their wall time, so the floor of duplicate detection must follow a clock that steps back.

## Size

The files that the review named had 1,194 lines.

| Files | Lines | What still needs them |
| --- | --- | --- |
| `clustertime/{steps,freezes}.go` | 159 | The history of repairs, slow intervals and freezes. One writer might save 60. |
| `clustertime/{start,server_clocks}.go` | 182 | Timestamps still follow the clocks after a long stop, so [L43](bug-L43-late-restart.md)'s tie remains. |
| `dedup/{unused_times,horizon}.go` | 231 | Callers' request ids |
| `region/stalled_clock.go` | 162 | K10, and running beside 0.5.0 |
| `region/{copy_expiry,replay_clock}.go`, `replicate/source_clock.go`, `admin_restore_clocks.go` | 216 | Regions' clocks can still be in the future: from a source cluster, from stored data, and before a repair. |
| Both `expiry_freeze.go`, `consumer/clocks.go` | 244 | Snapshots, backups and segments of earlier releases |

The rate in readings and error bounds, the stored bound, the repair of cluster time, a mixed group of keepers and the checks at finalization would add an estimated 300.

## What was done instead

| Bug | Cause that was removed |
| --- | --- |
| [H143](bug-H143-upload-fails-after-backward-step.md) | The guess of a repair from an upload's age |
| [H139](bug-H139-follow-after-backward-step.md) | Different starts of the changes in an undropped table |
| [B116](bug-B116-no-merge-during-hold.md) | The TTL clock of an empty region in a merge |
| [B97](bug-B97-start-of-a-hold-is-refused.md) | A replay could use only its own base's frozen clocks. |
| [B120](bug-B120-another-cluster-refuses-latest-state.md) | The watermark stood for the source's TTL clock. |
| [H67](bug-H67-request-ids-after-backward-step.md) | None; it is a limit. |

The first 100 seeds of the model found [W260](bug-W260-base-of-an-earlier-freeze.md) in 0.5.0's rules, and a script then showed [W261](bug-W261-two-freezes-with-one-checkpoint.md). With these fixes, 200 seeds pass.

The simulation's seeds 102000 to 102999 pass at a8351a0a, except 102225, in which the harness ran out of memory; it passes with c41c0966's fix of that. At c41c0966, seeds 103000 to 103349 pass with only clock faults, kills, power losses and restarts without a coordinator.

The fixes removed no mechanism, and add lines.

**A wrong first attempt.** H139 was first fixed by raising every region's change time in each snapshot's cut, with a new field and changes to the servers. An undrop is the only remaining way to get different starts, so the leader alone can prevent them.
