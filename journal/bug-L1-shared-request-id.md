# L1: One request id on several rows applied to only one per region

Status: fixed.

- **Found by:** independent model tester, history.
- **Symptom:** All writes were acknowledged, and an increment returned the value of another row.
- **Cause:** A region looked up the id without the key.
- **Fix:** The region stores a mutation's id combined with a hash of the key (`dedup.bindToRow`), and looks up both forms. The sequential ids that a client generates for a batch stay unbound, to share bitmaps. The fix is in the server because hashing in the client would change ids between client releases, so that a retry by another release would apply twice. It thus also covers earlier clients.
- **Test:** `TestSharedRequestIDAppliesOncePerRow`, `TestGeneratedRequestIDAppliesOnceInEitherForm`, `TestRowsThatShareARequestIDAreEachWrittenOnce`.
- **Cost:** One hash and one lookup per write. Ids that were stored before cluster version 3 are [unbound](bug-L89-request-id-across-finalization.md). A caller's ids that count up from a random base look generated, so the client marks them in a batch. With a client of an earlier release, only such ids must still differ between rows.
