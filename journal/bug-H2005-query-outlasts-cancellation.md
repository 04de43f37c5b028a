# H2005: a query outlasted its timeout, `pg_terminate_backend` and its client

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `repeat('a', 3000000) ~ '((a?a?a?){31}){32}b'` kept a core busy 10 s after `pg_terminate_backend`. A statement of 4 kB was planned for 9 s under a timeout of 0.5 s. A query went on after its client had sent Terminate and closed.
- **Cause:** A match could not be canceled, and its bound counted the pattern's bytes, not its instructions. The executor checked its context at every 64th step, however long a step was, and the planner never did. The planner's limit counted the expressions that it built, but its passes visit a shared one once for each use. The check of the socket peeked at one byte, so an unread message hid the end.
- **Fix:** One check, `Context.CheckCanceled`, runs at every step of planning and execution, for each element of an array's conversion, and for each character of a match of over 4 million steps. The bound on a match's text is gone. Each use of a large expression counts toward the planner's limit (54001). The gateway polls the socket for a hangup.
- **Rejected:** A lower bound on matches: it would refuse `LIKE` on long texts, and a statement can have many matches. A context in every pass over expressions: some also run after planning.
- **Cost:** None beyond the noise of a shared machine, in three alternating runs: a sum of a million computed values took 95 to 104 ms before and 93 to 115 ms after, and a sort of 200,000 rows 173 to 197 ms and 157 to 180 ms. A client that shuts down only its sending side, with further messages unread, now loses its running query too.
- **Test:** `TestLongStepsCheckForCancellation`, `TestRepeatedLargeExpressionsAreRefused`, `TestDisconnectionIsSeenBehindUnreadMessages`.
