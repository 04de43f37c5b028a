# H2010: hung disks and `table alter` stopped healthy servers' writes for over 30 s

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A rack's disks hung just before a change of families. A region on a healthy server refused writes for 30 to 33 s.
- **Cause:** The flush for which the region pauses its writes waited 30 s for a substitute on a hung disk, although that server published the failure after 5 s. With two racks, the writer checked only once whether it could do without a lagging replica.
- **Fix:** A copy to a substitute ends when that server has published a failed disk and another can take the copy. The check for a lagging replica repeats each second. The longest write then took 6.3 and 7.0 s.
- **Rejected:** A shorter timeout for the copy, which a large file on a busy disk would exceed.
- **Cost:** One goroutine for each copy to a substitute.
- **Test:** `TestWriterLeavesARackWhoseDisksHangOnceThatIsPublished`.
