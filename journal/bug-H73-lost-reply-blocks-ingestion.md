# H73: a lost reply blocked a server's ingestions for 30 s

Status: fixed.

- **Found by:** independent model tester, simulation with a bound on each call.
- **How it showed:** Without a fault in force, an ingestion of a client with a lossy network took 31.5 s. It is the lead that simulation seed 136 gave (K18).
- **Cause:** The reply to the first step was lost, so the client could not abort that upload. It kept its buffers until the idle timeout, and on a small engine every other upload was refused meanwhile.
- **Fix:** An upload that has had no further step ends with the connection that began it. A client that did get the reply repeats the upload. The fix of [H147](bug-H147-resent-first-step-of-an-upload.md) has since replaced that rule.
- **Test:** `TestUploadsWhoseFirstReplyIsLostBlockNoOther` in internal/server.
