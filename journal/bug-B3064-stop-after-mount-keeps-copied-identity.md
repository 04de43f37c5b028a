# B3064: a stop within a second of a late mount left the copy its identity

Status: fixed.

- **Found by:** a model that tried to break the fix of [L3061](bug-L3061-stop-flushes-into-mounted-copy.md).
- **Symptom:** The next start took the copy for the server's disk, and after the unmount the cluster needed a plain `declare-gone`. No row was lost.
- **Cause:** Only the check of each second removed a copied identity.
- **Fix:** A stopping server checks once more.
- **Cost:** None.
- **Test:** `TestStopRightAfterALateMountTrustsNoCopy`.
