# H2520: a local read of over 5 s never succeeded unless a peer answered within 2 s

Status: fixed.

- **Found by:** a model that tried to break the fix of H2009
- **Symptom:** With 6 s for each local read, and the other copies slow or down, a get failed after 45 s. Release 0.6.0 took 6 to 11 s.
- **Cause:** The fix of H2009 discarded the local read before it had asked the peers. No release has this bug.
- **Fix:** The local read is abandoned only once a peer has supplied intact bytes. Otherwise the reader goes on waiting, and asks again every 5 s.
- **Test:** `TestSlowLocalReadIsAwaitedWhileTheOtherReplicasFail`.
