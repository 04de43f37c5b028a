# B720: a client kept the silent connection of a server that returned at once

Status: fixed.

- **Found by:** a review of [the changes to a client's failover](crash-herd.md). No release has the bug.
- **Symptom:** A client that learned of a server's failure and of its return within 50 to 250 ms kept its old connection. If that connection drops packets without a reset, the next request waits for the reply timeout of 5 s. The test shows the kept connection, not that wait.
- **Cause:** Since a62e870a, the close is delayed, and it was skipped for a server that is live again at the same address.
- **Fix:** The close is skipped only if the connection has also made progress since the failure.
- **Test:** `TestConnectionOfAReturnedServerIsKeptOnlyIfItHasReplied`.
