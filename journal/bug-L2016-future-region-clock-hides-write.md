# L2016: after cluster time was ahead, writes from correct clocks were lost

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The coordinators' clocks were 5 minutes ahead during one write. After their correction, each write of the Python client that followed a native put was acknowledged and dropped. `clock repair` restored none.
- **Cause:** A region's clock never decreases, so the put was dated in the future, and nothing refused the later write.
- **Fix:** That of [L2015](bug-L2015-slow-clock-hides-write.md). The bound of server timestamps follows the region's clock, however far that is ahead.
- **Rejected:** Refusing only while the region's clock leads. The versions outlast a small lead, and that rule would need the same knowledge of their origin.
- **Cost:** Such writes fail until `clock repair`, or until cluster time has caught up.
- **Test:** `TestWriteIsNotHiddenAfterAStepOfClusterTime`.
