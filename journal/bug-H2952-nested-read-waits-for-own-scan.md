# H2952: a large read inside a scan's loop waited for that scan

Status: fixed before its release.

- **Found by:** a model that tested an attempt to fix [H117](bug-H117-slow-caller-blocks-gateway.md).
- **Symptom:** A Python program iterated over rows of 8 MiB through an idle gateway of 256 MiB, and read another such row inside the loop. That read never succeeded.
- **Cause:** The attempt held back the large reads of a connection whose slow calls had their share of the reserve. It assumed that they would be slow too, but a paused stream says nothing about the others.
- **Fix:** The attempt was undone.
- **Rejected:** A larger share only needs a deeper nesting. The gateway learns whether a read is slow only after it has encoded the reply.
- **Cost:** The unread replies of one connection can delay other large reads, as in 0.6.0.
- **Test:** `TestLargeReadPassesThePausedScansOfItsConnection`.
