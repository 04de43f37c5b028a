# B3140: slow clients take the credit for held replies

Status: fixed

**Found by** a model that tested the fix of [K25](bug-K25-suspend.md), which caused it. No release had it.

**Symptom.** Forty clients behind one link of 100 Mbit/s each keep 100 gets of 20 kB in flight. Another client's gets of such rows fall from 13,400 to about 4,300 a second, with 1 ms between the nodes. With 4 ms, a load of 4,000 a second has failures.

**Cause.** A held reply keeps its credit until it is written. Each connection could take 1 MiB, so the slow ones held all 8 MiB of the server, and the others carried only 64 KiB in each round of confirmations.

**Fix.** A connection's credit is at most what it has written in 50 ms. All clients behind a slow link together then hold about 50 ms of that link, however many they are.

**Rejected.** Returning the credit at the confirmation would let every slow connection keep 1 MiB, without a bound for the server.

**Cost.** A connection's credit takes about four rounds to grow to 1 MiB. The tester's script now gives 12,304 gets a second alone and 12,165 beside the slow clients; with 4 ms, 5,212 and 4,814, without a failure.

**Test.** `TestCreditIsBoundedAndGoesToFastConnections`.
