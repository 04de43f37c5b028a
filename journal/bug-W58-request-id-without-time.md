# W58: a request id without a time applies again

Status: fixed.

- **Found by:** a model's comparison of the documents with the promise that a write applies once.
- **Symptom:** An append with `NewRequestID(time.Unix(0, 0), token)` applies twice if it is repeated after the retry window.
- **Cause:** The id has no age. Once a region has forgotten it, a duplicate and a first attempt are the same bytes and meet the same state.
- **Fix:** The client and the region refuse an id without a time as invalid. Release 0.5.0 only limited the client's own retries to 10 s; that code is deleted.
- **Cost:** A program that passes `time.Unix(0, 0)` must pass the time of the token's first use.
- **Proof that only a refusal works:** After any set of tokens, a region must skip exactly those. The data does not tell them, since a deletion can follow. So it needs a distinct state for each set, which grows with every write, forever. A region with bounded state has two sets with one state, and so applies a duplicate or refuses a first attempt.
- **Attempt:** A region refused an unknown id without a time once it had forgotten any id. A program with one new token a second then had 522 of 600 writes refused: all after the first 78 s. A refusal from the first write on is found in the first test. The gateway [also refuses](bug-L38-token-without-start-time.md) such tokens.
- **Tests:** `TestRequestIDWithoutIssueTimeIsRefused`, `TestRequestIDWithoutIssueTimeIsNotSent`, `TestClockAtTheEpochIssuesNoRequestIDWithoutIssueTime`.
