# B2564: after a revert within 3 s, `replicate` applies the other history before it is refused

Status: open. No fix has been tried.

- **Found by:** a model that tried to break the fix of L2445.
- **Symptom:** After a revert within 3 s, `replicate` applies the other history before it is refused.
- **Cause,** in that model's words: 692a3626 checks by historyInterval only, and not after the feed was interrupted. 0.6.0 never checks.
- **Test:** The script `replication/running-consumers-meet-revert`, which is expected to fail.
