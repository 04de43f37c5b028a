# H2972: dozens of slow readers make a fast client's large reads time out

Status: open. No fix has been tried.

- **Found by:** a model that tested the fix of [H7](bug-H7-slow-reader-blocks-large-reads.md). Release 0.6.0 has it too.
- **Symptom:** Sixty clients each got a value of 3 MB at 41 KB/s from a server with 128 MiB. A fast client's gets of it took 2 to 17 s instead of 0.06 s, and one or two of nine failed at a timeout of 10 s. With 512 MiB the longest took 5 s.
- **Cause,** by reading: a reply leaves its size class only once its connection is known to be slow, which takes a second or more. The fast read queues behind all those replies. A refused client returns on a new connection, which is not known to be slow.
- **Remains:** A fix must let connections that are known to be fast pass the others, or write a reply to the disk at once while reads wait.
- **Test:** `TestReadPassesDozensOfSlowReadersWithinItsTimeout`, which is expected to fail.
