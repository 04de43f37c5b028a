# Replica sets from a ring of copysets

**Decision.** Servers form a ring by a hash of their ids, and replica sets are the offsets {0, 1, 4} and {0, 2, 7} on it. Twelve peers then share a failed server's load, and nothing has to be stored. With racks, [they alternate around the ring](rack-placement.md#the-ring).

## Problem

A region's files live on three servers, and its next owner should be one of them. The choice of those triples decides two things that pull in opposite directions: how many servers share a dead server's load, and how many three-server failures lose data. Servers and coordinators must make the choice from a membership list that may be stale, without asking anyone.

## Options

The figures are arithmetic, for 1,000 servers and 130,000 regions, with 20 servers lost at once (1,140 of the 166 million possible triples).

| Option | Servers that share a failure | Distinct triples | Chance of losing some data |
|---|---|---|---|
| Random triples | about 130 | 130,000 | 59% |
| Disjoint groups of three | 2 | 333 | 0.2% |
| Six random permutations cut into triples | about 12 | 2,000 | 1.4% |
| Ring with offsets {0, 1, 4} and {0, 2, 7} | exactly 12 | 2,000 | 1.4% |

Disjoint groups give each survivor 50% more load. Cut permutations have the right numbers, but one added server shifts every later cut, so they would have to be stored and maintained. Only the ring was built.

## Choice

The ring, ordered by a hash of the server id. The differences between the offsets (1, 3, 4 and 2, 5, 7) are distinct, so no two of a server's six copysets share a peer. Dead servers keep their index, and a new server changes only the copysets within seven indexes of its own. With 60 servers and 8,000 regions the tests find 120 triples, 400 ± 3 copies per server, and 11 ± 1 regions for each of the 12 peers of a dead server.

A move to a server outside the replica set takes the target's copyset with the largest overlap. Keeping two old holders would copy less, but would create a new triple with each move.

## Costs

- A failure's load lands on 12 ring neighbours, about 8% each. The balancer's tolerance is set above that.
- Substitutes for dead holders, and regions placed before a neighbour joined, add triples that nothing removes later.
- Below 15 servers the offsets wrap around and collide, and a server has fewer peers.

## Racks

The offsets {0, 1, 4} put two copies into one of three alternating racks, and the substitutes gave some peers two copysets. With two racks, a substitute for the second member completed another copyset than the seed's. In a simulation with 60 servers, a successor then owned 1.62 times the mean after an eviction and a crash in a new table, and 1.54 times in a table that the balancer had spread over three racks.

The ring now takes the first of five pairs of shapes that has no difference divisible by its number of racks, and with two racks starts from the member in the other one. Both cases stay within 1.35. Stored sets remain valid, and [the balancer](balancer.md#choice) changes only those that crowd a successor.

That has a cost once, after an upgrade. In a simulation of 9 to 60 servers with the sets of 0.5.0, the balancer copied 3 to 19% of all replicas with two racks, 4 to 11% with three or four, and none with six or without racks. Nine real servers in three racks moved 82 of 360 regions, all after the last restart, and failed no request.
