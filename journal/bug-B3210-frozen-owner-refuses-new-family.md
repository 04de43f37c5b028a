# B3210: a former owner with a frozen clock refuses a write to a new family

Status: open. No fix has been tried. It is the remainder of [K25](bug-K25-suspend.md).

- **Found by:** the model that checked the promises of 0.6.1.
- **Symptom:** A server is frozen with its clocks, its region fails over, and a family is added. A write to that family in the 50 to 100 ms after the server resumes gets `ErrInvalid`. It did not apply, so nothing is lost.
- **Cause:** A mutation is checked against the region's families before it is logged, and that refusal waits for no confirmation of the lease. By reading, the refusal of an expired timestamp after a raised TTL has the same path.
- **Remains:** A fix must hold a write's refusals as a read's replies are held, in single writes and in batches.
- **Test:** `TestRefusalOfAnUnknownFamilyNeedsAConfirmedLease`, which is expected to fail.
