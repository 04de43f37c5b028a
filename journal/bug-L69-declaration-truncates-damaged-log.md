# L69: declare-gone without the flag truncated a log at a damaged record

Status: fixed.

**Found by** an independent model tester, core.

**Symptom.** Three servers crashed, and one returned with a flipped bit in its journal. `status` proposed the plain `declare-gone` for the others, which later returned intact. The cluster was healthy with 10 of 200 acknowledged rows. Two replaced disks beside the damaged journal had that effect without a declaration.

**Cause.** A starting store omits a record that fails its checksum. Recovery counted the disk as a complete copy, and ended the log at the gap.

**Fix.** Verified records above the gap are evidence of damage. A segment without an authoritative member then awaits its absent or replaced disks until the loss is accepted, unless two original copies lack the record and one of them has no later one. The assessment applies the same rule, so `status` proposes `--accept-data-loss` and the plain command is refused. The accepted loss ends the log at the gap, and is a discontinuity for change feeds.

**Test.** `TestGapInBothOriginalCopiesNeedsAnAcceptedLoss`, and a mutant.

**Cost.** A torn or failed write that left such a gap needs the flag too, although nothing acknowledged is lost.
