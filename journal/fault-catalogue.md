# One fault catalogue, and the faults that the checks missed

**Decision.** `internal/testing/fault` defines each kind of fault once, over an interface that real and in-memory clusters implement. `regiondb verify` and the simulation keep only their schedules. The load has TTLs, client timestamps, late requests and batches that repeat a row.

## Problem

Release 0.2.0 passed thousands of seeds, and scripted faults then lost acknowledged data and caused outages without end. The checks could not have found them:

| Fault | Why no seed showed it |
| --- | --- |
| One wrong wall clock expires rows and hides writes | Steps were at most a day, no TTL was that short, and no write had a client timestamp. |
| A batch's earlier entry applies after a later one | No request arrived late, no entry was invalid, and the checker allowed a batch's entries in any order. |
| A Bigtable client's resend undoes later writes | The load resent a write only with an idempotency token. Google's Go client has none. |
| Partial partitions with a dead node | Availability was required only under one fault of one node. Overlapping faults ended after seconds. |
| A restart while a coordinator is absent | Stopped nodes always started together. |

The two lists of faults had also drifted: `restart` meant a clean stop in one and a crash in the other.

## Choices

- **One schedule too** was rejected. The simulation waits for a disk sync or a metastore write, which real processes do not expose, and `verify` waits for repair after each episode, which would multiply a seed's cost.
- **Timestamps in the row model** were rejected. A put does not return its server timestamp, so the model could not tell which of two concurrent writes wins. Instead a few rows have one writer each, whose puts are 0.5 s apart, so each must win whichever clock stamps it. Other client timestamps follow a delete of the row in the same mutation, where any timestamp must be visible. The model is unchanged.
- Client timestamps follow **one server timestamp plus the monotonic clock**, so `verify --cluster` needs no correct clock on its own machine.
- **A batch's order is state in the search.** Narrowing the entries' time intervals cannot express it, because all have one call and one return. An entry of unknown outcome that is ordered after a later one counts as not applied.
- Such batches leave many **writes of unknown outcome on one row**, and one run then got no verdict within a minute. The checker now bounds such a write by the first reply that holds its value, drops an unobserved put or append, and orders one without an effect only at the end. None of these changes a verdict.
- **Google's client is not linked.** `verify` is part of the product's binary, and that client probes a metadata address and exports metrics by default. The load applies its retry rule to the generated stub, and to puts with server timestamps too, which that client would not resend.
- The availability check starts **2 s after the fault**. Before, it could pass on the leases that the fault had not yet ended.
- The availability rule assumes that **any three servers** may hold the only copies, because `verify` cannot read the manifests. So some matrices under which the cluster must serve are not asserted.

## Each check fails on the code of 0.2.0

The new checks were compiled with the product code of f1e074f, which behaves as 0.2.0.

| Check | Run | Result |
| --- | --- | --- |
| `clock_step` | Simulation, 40 seeds | 21 with wrong answers |
| | `verify`, one seed, 20 s | 26 violations |
| A client's clock against other callers' request ids | Simulation, 40 seeds, edited to make every run long and to step only clients | 4 unavailable |
| Batches that repeat a row | Simulation, 160 seeds without a clock fault | 7 with wrong answers |
| `link_matrix`; `absent_node` | Simulation, 40 seeds each | 4 and 2 unavailable |
| `last_server_loses_disk` | Simulation, 40 seeds | 1 unavailable |
| `restart_without_coordinator`; `site_restart_without_coordinator` | `verify`, one seed each | Unavailable in the first episode |
| Resends without a token | `verify --cluster` for 80 s, with a server's port as the gateway, and 25 kills of that server | 2 violations; none through the new gateway |

The simulation has no etcd, so only `verify` can find a fault of the start gate.

The scripted tests were tried against edits of the product. The test of grants first passed although a grant did not wait for the servers: the catalog always arrived before the next call. One server now lags, and 3 seeds of 3 fail. With every schema change treated as an added family, 3 seeds of 3 fail the test of schema changes.

## Sweeps for 0.3.0

On dfe6e61, `verify` seeds 100001 to 100100 passed, as did 10,001 of 10,002 simulation seeds (100001 to 110000, 820958 and 20009). In seed 100204, two copies of a block were corrupt while the third one's disk returned errors for a second. The read reported corrupt data, which a client does not retry, although the third copy was intact. A disk error now leaves the outcome open, so the read is repeated; only a missing, short or mismatching copy counts as lost.

That seed passes with the fix applied to the same commit. On 9c6ae0f, `verify` seeds 200001 to 200100 and simulation seeds 200001 to 210000, 820958 and 20009 all passed.
