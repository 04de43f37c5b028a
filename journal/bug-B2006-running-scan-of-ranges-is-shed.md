# B2006: a running read of several ranges is shed; so is part of one burst (B982)

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** While a server is overloaded, a `ReadRows` of several ranges gets `ResourceExhausted` after it has delivered rows, and almost never completes.
- **Cause,** in that model's words, with the line numbers of 0.6.0: client/multi_scan.go:92-113 never calls `beginBulkRead`, unlike client/scan.go:94. So each later page of a `MultiScan`, and each later batch (:95), lacks `HasBegun`, and the server sheds it as new work. The gateway also starts a new native operation for each 128 keys or ranges (internal/frontend/bigtable/read.go:190, read_ranges.go:16), and after each pause for a slow caller (read.go:224): 8 reads of one range were refused after their first rows (`ONE_RANGE=1`). `Scan` with `KeyTimes` uses `MultiScan` too. Read, and consistent with the control.
- **Test:** The script `connectors/running-scan-of-ranges-is-shed`, which is expected to fail.
