# B2001: a server that pauses for 400 of every 600 ms, or whose disk takes 2.5 s, is never evicted, and `status` is healthy

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A server ran at a third of its speed in pauses of 400 ms, or its disk took 2.5 s, or only its file reads were slow. It kept its regions, and `status` said `healthy`.
- **Cause:** A round discarded its longest probe, which was the only one that a long pause delayed, and one good round ended the comparison. The checks of a probation used the same figure. A probe that took 2 s was an error, and no probe read a file.
- **Fix:** One rule for comparisons and checks: [the share of time in which a probe is late](slowness-by-waiting-time.md). A probe may take 10 s, beyond which the server is impaired. The probe of the disk also reads one byte of a random file. A server that is still slow 35 s after a silence is evicted, before its regions return.
- **Rejected:** Timing the requests' own reads. An evicted server has none, so it would pass every probation.
- **Cost:** One read a second on each server. A server lists its files every 10 s, so it probes none in the first 10 s. Slow writes of files alone evict no server, because no request waits for them.
- **Test:** `TestServerIsEvictedWhateverTheLengthOfItsDelays`, `TestServerThatStaysSlowAfterASilenceIsEvictedBeforeItsRegionsReturn`.
