# Memory of Bigtable calls

**Decision.** Requests are admitted by their length before their body is read. A read drops its pages whenever it has to wait, and
resumes by key. Both use `admission`. A server's port has a budget of its own, because its calls hold memory while they
wait for the native port.

## The problem

With a budget of 512 MiB, release 0.2.0 reached 1.6 to 3.0 GB under the first three loads below, and regular expressions ran
for 30 s after their caller had gone.

## What gRPC hides

- `RecvMsg` buffers a whole message before any handler or interceptor runs. The transport's stream gives the length
  first, through exported methods of an internal type. An upgrade that removes them fails every test of the package.
  A waiting stream still buffers its window, which went from 1 MiB to 64 KiB.
- An empty mutation has 2 bytes encoded and about 100 decoded, so a request over 16 KiB has its elements counted first.
- `SendMsg` returns when a message is queued, and the queue outlives the handler. Messages are therefore buffers whose
  pool is the call, which learns when each is written. They shrank from 240 to 56 KiB, so that an unread scan holds little.

Closing the connection of a caller that does not read was rejected: it would make that caller resend its writes.

## Results

Three servers and a gateway with 512 MiB each, generated stubs without retries, one run on a shared machine with a load
average of 100 to 150 on 32 cores. Failures are `Unavailable`. The latencies are of another table through the same port.
Several miss the target of 50 ms; 50 callers that only wrote 2 KB rows gave a put p99 of 50 and 88 ms in the same runs,
so they need a quiet machine. No server was fenced, and the process used at most 2% of a core 0.2 s after each load.

| Load | Gateway: succeeded, peak resident MiB, get and put p99 in ms | Port of a server that does not own the large rows |
| --- | --- | --- |
| 400 `MutateRow` of 4 MB | 280, 169, 6 and 35 | 179, 153, 75 and 66 |
| 500 unread scans of 2 KB rows | 334, 209, 7 and 14 | 58, 112, 9 and 15 |
| 4 reads of 128 keys of 4 MB | 4, 252, 66 and 68 | 4, 197, 33 and 44 |
| 500 unread scans of 4 MB rows | 56, 496, 15 and 26 | 3, 210, 15 and 20 |
| 500 gets of 4 MB | 484, 213, 59 and 87 | 177, 177, 32 and 68 |
| 16 costly regular expressions, with a deadline of 3 s | all time out, 139, 45 and 86 | all time out, 108, 55 and 75 |

Not charged: a native reply between its arrival and the decision to keep it, the reply of `ReadModifyWriteRow`, and the
row that is read to check a resend.
