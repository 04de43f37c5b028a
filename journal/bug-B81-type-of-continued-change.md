# B81: the later messages of a large change had the type `USER`

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews, in a simulated cluster.

**Symptom.** A change of 3 MiB arrived as three messages of type `USER`. The API has `CONTINUATION` for all but the first.

**Cause.** Each message copied the type of its predecessor.

**Fix.** They have that type.

**Tests.** `TestLaterMessagesOfAChangeAreContinuations`.

**Cost.** None.
