# H2541: the key ranges of one short statement exceeded a gateway's memory

Status: fixed

- **Found by:** a model that tested the fix of [B2013](bug-B2013-lists-of-keys-scan-or-fail.md). Without `OR`, 0.6.0 has it too.
- **Symptom:** `tenant = repeat('x', 200000) AND meter_id = ANY (…)` with 6,000 values took a gateway of 512 MiB to 1,270 MiB.
- **Cause:** The product of the key parts' constants was bounded by its count only, and keys that are too long were dropped afterwards.
- **Fix:** A constant that no key can hold is dropped first. A product whose repeated bytes exceed 12.8 MB and 128 for each range stays a filter, and a long bound stays a skip scan. The alternatives of a disjunction share 16 MiB.
- **Rejected:** Charging the ranges: a refusal is needless where fewer ranges give the same rows.
- **Cost:** Such a statement reads more keys.
- **Test:** `TestLongConstantsAreNotMultipliedByAList`.
