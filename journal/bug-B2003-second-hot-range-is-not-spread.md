# B2003: a second hot range is not spread for an hour

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A key range is hot, cools down, and then another range of the same region is hot: the balancer leaves the second on one server.
- **Cause,** in that model's words, with the line numbers of 0.6.0: internal/coordinator/balancer.go:177-178 remembers the neighbor of the first and of the last part of each split by load for an hour (`loadSplitMemory`). Those two parts hold the whole rest of the former region. internal/coordinator/balancer_input.go:66-68 sets `HasMovingLoad` on such a part whenever its neighbor has under a tenth of its requests, which is true of any later hot range once the first has cooled, however steady and uniform it is. `isDivisible` (planning/relief.go) then treats it like a single hot row. Read, and it matches the runs: the first range of 1,000 rows was on 4 of 4 servers within 15 s; the second (15,000 uniform gets a second, 50,000 rows away) was still one region on one server after 43 s, with the other three idle. The hour is from the code; I did not wait for it. A change of leader forgets the memory (read).
- **Test:** The script `control/second-hot-range-is-not-spread`, which is expected to fail.
