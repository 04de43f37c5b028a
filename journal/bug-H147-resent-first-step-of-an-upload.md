# H147: an abandoned first step of an upload blocks ingestions for 30 s

Status: fixed.

- **Found by:** seed 57950 of the cluster's simulation, at 791d67c7. Seeds 129079 and 129187 had the same cause. It was not repeated on real processes.
- **Symptom:** After a restart of all nodes, an ingestion took 31.6 s, and a range restore in another table waited until the same time. Both succeeded.
- **Cause:** The region got a new route to the same server while the upload's first step was unanswered. The client cancelled that call and resent it on the same connection, and both arrived. The first began an upload whose id the client never got, and which held 4 MiB until its idle timeout of 30 s. The resend was refused meanwhile, because an engine of 8 MiB admits one upload; [H137](bug-H137-slow-ingestions-block-others.md) has the numbers for real servers. The fix of [H73](bug-H73-lost-reply-blocks-ingestion.md) ends such an upload only with its connection.
- **Rejected on paper:** A shorter timeout before the second step would abort the uploads of slow sources, which look the same. Closing the connection would fail the client's other calls on it. An id from the client in the first step would change the protocol, and miss a first step that is never resent.
- **Fix:** An upload without a second step gives up its buffers after 1 s, and stays open. If its rows come later, they wait for buffers as a new upload does. That replaces the rule of H73.
- **Tests:** `TestResentFirstStepOfAnUploadDelaysNoIngestion`, `TestLateRowsOfAnUploadWaitForItsBuffers`.
