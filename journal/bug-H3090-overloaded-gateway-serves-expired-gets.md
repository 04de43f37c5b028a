# H3090: an overloaded gateway served gets whose callers had given up

Status: fixed for a backlog in the sockets. With many connections, goodput stays low; see Limit.

- **Found by:** a model that measured goodput. Release 0.6.0 has it too.
- **Symptom:** gRPC's Go client offered twice the capacity in gets with a timeout of 1 s, on four connections. The gateway shared a core with its servers and two busy loops. In 15 s it served 76,000 to 98,000 gets, but only 12,000 to 20,000 replies arrived in time: 9 to 16% of the capacity.
- **Cause:** Shedding late reads emptied the sockets, and the gateway then admitted up to 10,000 calls again. Their goroutines took about a second for each pass of the run queue, in which the connections' writers wait too. So replies and refusals alike came late. The limit of 1,000 calls began only after a turnover of 20,000 while the gateway was full, which a slow gateway reaches after many seconds or never.
- **Fix:** A late call that may have waited over 250 ms in its socket, while 1,000 calls are in progress, also starts that limit for reads, for the same 5 s. In three alternating runs, goodput was 47 to 56%. With a timeout of 3 s, 60,500 gets succeeded in one run, against 22,800.
- **Rejected:** A permanent limit of 1,000 calls completed the whole capacity, but [fails a closed loop of more callers](goodput.md#single-rows-through-a-gateway), and the calls that wait for a failover. Counting expired calls as turnover would take a stall for an overload.
- **Limit:** The seconds before the first late call, and those after each end of the limit, are still lost. On 64 connections, few calls are late in their sockets: one run had 30% against 13%. Without the busy loops, the generator had no processor time left, and three pairs of runs had 13 to 23% against 10 to 19%.
- **Cost:** After such a call, reads beyond 1,000 calls get `ResourceExhausted` for 5 s, even if the burst has ended. A burst of 30,000 gets with 1.3 times the timeout that it needed lost none in three runs.
- **Test:** `TestLateReadAmongManyCallsLimitsTheReadsInProgress`.
