# W58: a request id without a time applies again

Status: open. Fixed for the client's own ids and retries. For a caller's repetition, no fix keeps both such ids and a bound on storage.

- **Found by:** a model's comparison of the documents with the promise that a write applies once. The godoc of `NewRequestID` has the exception.
- **Symptom:** An append with `NewRequestID(time.Unix(0, 0), token)` applies twice if it is repeated after the retry window.
- **Cause:** The id has no age. Once a region has forgotten it, a duplicate and a first attempt are the same bytes and meet the same state.
- **Fix:** The client retries such a write for only 10 s, the shortest window, if it may have applied. A client whose clock reads zero no longer issues such ids by itself.
- **Cost:** Such a write gets `ErrOutcomeUnknown` if its reply is lost in an outage of over 10 s.
- **Proof for the rest:** After any set of tokens, a region must skip exactly those. The data does not tell them, since a deletion can follow. So it needs a distinct state for each set, which grows with every write, forever. A region with bounded state has two sets with one state, and so applies a duplicate or refuses a first attempt.
- **Attempt:** A region refused an unknown id without a time once it had forgotten any id. A program with one new token a second then had 522 of 600 writes refused: all after the first 78 s. Releases 0.3.0 and 0.4.0 document that use, so the change was dropped. The gateway [does refuse](bug-L38-token-without-start-time.md) such tokens.
- **Tests:** `TestRequestIDWithoutIssueTimeIsNotRetriedAfterTheShortestWindow`, `TestClockAtTheEpochIssuesNoRequestIDWithoutIssueTime`. `TestRequestIDWithoutIssueTimeAppliesOnceAfterTheWindow` is expected to fail.
