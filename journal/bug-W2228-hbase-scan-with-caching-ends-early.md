# W2228: an HBase scan with `setCaching` ended early, without an exception

Status: fixed.

- **Found by:** a model that tested clients and connectors
- **Symptom:** A gateway was absent for over 3 s. `ResultScanner.next` then returned null after 6,000 of 100,000 rows. `CompareTables` reported equal rows as missing.
- **Cause:** With a caching, Google's adapter 2.15.6 reads in pages, and discards the exception of a failed page. The gateway is absent then, so it cannot help.
- **Fix:** `AdapterConnection` clears each scan's caching, so the adapter streams the rows and reports errors. The manual names that class for every application.
- **Rejected:** Pinning another release: 2.20.0 was not available to test. Copying the scan: it would lose the ranges of a `BigtableExtendedScan`.
- **Cost:** A program that names Google's class directly keeps the defect until it changes that setting.
- **Test:** `AdapterConnectionTest.scanWithCachingReportsItsFailure`.
