# H2009: with three servers, a disk whose reads hung made rows unreadable

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Gets timed out until the server was killed, beside two intact copies.
- **Cause:** A read of the local copy had no timeout, and the leader takes regions from an impaired server only while three other machines are healthy.
- **Fix:** A reader asks the other replicas after 5 s, and gives up the local read if one answers. While such a read is unfinished, it asks them first. The get then took 5 s.
- **Rejected:** Fencing the server also beside two healthy machines: its process may not register again while a read hangs, and writes would then stop. Asking the replicas only for later reads: the first get would still hang.
- **Cost:** A blocking read runs in another goroutine and is copied once. From the page cache, on four shared cores, 4 KiB took 3.7 to 4.0 µs instead of 1.3. 128 KiB took 22 to 25 µs instead of 7.6, so such parts first try a read that cannot block: 9.1 to 9.8 µs, against 8.3 to 9.5. Gets of cached blocks do not use this path.
- **Test:** `TestHungLocalReadsUseTheOtherReplicas`, `BenchmarkCachedReadWithTimeout`.
