# W2700: a kept part of a scanned row changed to another row's bytes

Status: fixed

**Found by** a model that tested fd57dc1b, which caused it. No release has it.

**Symptom.** A loop over `Scan` that kept cells with `reflect.AppendSlice`, or a value as `prefix + unsafe.String(…)` with an empty prefix, later read the bytes of another row.

**Cause.** `Scan` reused its page if escape analysis left a probe row on the stack. That does not prove that the loop keeps nothing. `reflect.Copy` hides a copy of pointers from the analysis, and a concatenation returns its only non-empty operand unless that is on the stack, which the runtime checks.

**Fix.** The probe is removed, and every row is copied unless the handle is from `WithRowReuse`.

**Rejected.** Reusing only the `Cell` structures: `reflect.Copy` of a slice of rows keeps those too.

**Cost.** A loop that keeps nothing pays for the copies again; see [long scans](long-scans.md).

**Test.** `TestRowsStayRightHoweverTheyAreKept` in `client`. Both cases fail with the probe.
