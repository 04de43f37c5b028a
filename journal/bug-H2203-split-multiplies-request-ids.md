# H2203: each part of a split loaded all request ids of its parent

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A region took 300,000 single-row writes and was split into 67. A crash or a drain then took servers of 256 MiB to between 446 and 617 MiB, and writes waited up to 24 s. With 166 parts it was 1,155 MiB.
- **Cause:** A stored id does not name its row, so every part keeps all ids, also in the files that it compacts. Only the splitting owner shared them. Each standby, move and takeover decoded a copy for each part.
- **Fix:** A region that opens takes a digest of each four-second bucket of a file's ids, and shares a large bucket with every table of the process that has loaded an equal one. A standby skips the shared ids in later files. Large blocks of ids are read under the budget for large cells. The peaks are now 151 MiB for the crash, 197 for the drain and 116 with 166 parts, and the longest write took 90 ms (one run each).
- **Rejected:** Sharing by file, which ends with each part's first compaction. A key or its hash beside each id, which changes the format and enlarges every id.
- **Cost:** Loading a million ids takes 226 ms instead of 172 (one run, on a busy machine).
- **Limit:** If writes continue through a split, the bucket of that moment differs between the compacted parts, and each has its own copy.
- **Test:** `TestTablesShareTheBucketsThatTheyLoadWithEqualIDs`, `TestPartsOfASplitShareTheirRequestIDsOnAnotherServer`.
