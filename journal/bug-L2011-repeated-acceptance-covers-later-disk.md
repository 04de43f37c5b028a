# L2011: a repeated attempt of `--accept-data-loss` covered a later disk

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** While the loss of three servers was being accepted, the fourth restarted without its data disk. The command dropped all 16 files, of which 12 were on that intact disk. A repeated attempt could also print "Nothing is lost".
- **Cause:** Each attempt computed the highest covered incarnation and the consequence anew. And a new data disk beside a kept journal did not count as a new disk.
- **Fix:** The first permitted attempt stores both as a `DeclarationScope`, which all attempts use. `disk_incarnation` changes with [either disk](provisional-disks.md).
- **Rejected:** Reading the limit from the declared servers' records. A registration clears it, and a live server has none.
- **Cost:** One more metastore write for each declaration.
- **Test:** `TestRepeatedAcceptanceOfALossCoversNoLaterDisk`.
