# Restarts with a coordinator absent

**Decision.** A new metastore group starts from any majority that provably holds every acknowledged write. There are three proofs: the majority is larger than a bare one, none of it has restarted, or it contains witnesses that the absent slot had no vote. Otherwise the status names the machine and one command, `node declare-gone`, with what it can lose.

## Problem

The [start gate](start-gate.md) waited for every slot whenever no leader ran. With one of three coordinators dead, restarting a second stopped the whole cluster until the first returned, and `status` timed out. So did a power loss after which four of five returned. The override needed a restart with a flag, and read as if data had to be lost.

## The safety argument

Assume that at most one disk at a time is old or empty. A member is *intact* if its process has run since it last voted: it wrote its own log, so that log is not old. Every acknowledged write is on a majority of the slots, because a group serves only with at least N-1 voters. With five slots that can take a placeholder voter, which never runs.

A restart needs two things: the seed's log holds every write, and no other group can serve or outrank it.

**The seed holds every write** in three cases.

1. More than a bare majority answers. It shares at least two slots with each write's majority, and one of the two is not old.
2. A bare majority answers and all of it is intact. This is Raft's own argument.
3. A bare majority answers, without the excluded slot, and all but one of it are witnesses. The leader removes an absent voter, then commits an exclusion record, and clears the record before it promotes that slot again. A witness is intact, has applied the record, and has no change of it in the rest of its log. Every majority without the excluded slot contains a witness, so the first write that the witnesses lack cannot exist. That includes the write that would clear the record.

**No second group.** All slots that answered store the new term before the seed has a log, and any two restarts share a slot that remembers it. Only processes that made this promise join the group before it serves. A witness that promises another seed, or asks for admission, drops its proof.

Cases 2 and 3 conflict, so an exclusion also binds the voters. A permanent one forbids case 2 with the excluded slot. A leased one is a proof only for 19 s after the witness's last successful transaction began, and case 2 waits 20 s after each participant stopped etcd. This assumes clock rates within 5%, as the servers' leases do. A refused connection only selects between these two safe kinds; it is never evidence of a death.

## Options and counter-examples

| Option | Why not |
| --- | --- |
| Remove the dead voter, and let a survivor of {A, B} restart with any other slot | A is cut off. B restarts with C and serves. C dies, B returns on an old disk, and A still believes that every write needed it. |
| The same, but require both A and B | Safe, but a regression: C is paused for seconds, B dies, C resumes, and two healthy coordinators wait for an operator. Hence the lease. |
| Only the lease | A reboot takes longer than any lease that leaves case 2 under 30 s. |
| Read the proof from etcd's membership | etcd changes its quorum when it applies an entry. B may not have applied the removal, and can then commit with C. A record committed after the removal rules that out. |
| Acknowledge on all voters | One silent coordinator would stall every fence until its removal. |
| Trust two restarted disks that both exclude C | A and C may have gone on by case 2, and A's disk may be from before. This is why two of three cannot recover from a power loss. |
| Let any slot join a group with a term above its stored promise | A slot forgets a promise with its disk and completes an earlier group, whose writes then lose against the later, unused log. |

These were found by reasoning, before the code. Two more came from tests. A stopping voter first polled only once, and missed a failure that began at the same moment; it now watches for 300 ms. And etcd's stop waits up to 5.6 s for the version of each paused member, which outlasted a lease that the test had shortened to 6 s. The same wait lengthens a restart next to a paused coordinator.

## The model

`model_test.go` searches all sequences of writes, exclusions, admissions, restarts on any disk, lease expiries, seeds and joins, by any subset of the slots. It calls the production code for the plan and the proofs. Commits and rounds of promises are atomic in it, so unapplied log tails are left to the argument above and to unit tests.

| Slots | Steps | States | Lost writes |
| --- | --- | --- | --- |
| 3 | 9 | 2.9 million | none |
| 5 | 7 | 15.2 million | none |

That is with `-model-extra-depth 2`, which takes five minutes. With any one of six rules omitted, it finds a loss within three to six steps, and the test prints each sequence.

## Figures

Single runs on a shared 32-core machine: four servers, an almost empty cluster on loopback. The time is from the last start, or the heal, until a change of settings, a put and a get have succeeded.

| Case | 0.2.0 | Now |
| --- | --- | --- |
| Kill the leader of three, and at once restart another by SIGTERM | no service after 35 s | 1.7 s |
| Kill the leader, and a second later kill and restart another | | 1.2 s; 2.7 s if it stays down for 23 s |
| Pause the leader, and 4 s later kill and restart another | | 6.2 s |
| Kill all nodes, and start all but one of five coordinators | no service after 35 s | 1.9 s |
| Cut the leader off for 6 s, kill another, and heal | | 23 s |
| `status` without a leader | timed out | 1.1 s |

The 23 s are the price of the exclusion: without one, Raft would elect a leader at once.

A clean restart of one of the two during that wait removed their proof, and the cluster needed an operator; `verify` found it. The stop now waits, for at most 25 s, until they have started the new group. Storing the proof instead would not work, because the disk that holds it may be an old one.

## A voter that stopped cleanly

With C excluded and B stopped by SIGTERM, the return of C needed an operator. A held every write, but B might have been a witness behind a cut, which could later seed a second group with A on an old disk. A stopping voter now announces its Raft member id after etcd has stopped (512453b). If every witness has heard that, and has no change of the members since, the silent slots are too few for case 3, and the excluded slot completes the majority at once.

With that step the model finds no loss in 4.6 million states of three slots and nine steps, or in 5.3 million of five slots and six steps. If the announcement outlasts the slot's next admission, it finds one in seven steps.

After a crash there is no announcement, and no rule can replace it. A cannot tell "B has crashed" from "B is cut off", and in the second case B must be able to go on when A returns from a reboot of any length. Only one of the two can recover unaided.

## A needless change of the exclusion

The test with two of five slots absent failed about once in 40 runs on a busy machine, as an outage that needed an operator. A new group gave its placeholder the name of the excluded slot, so the leader excluded the other absent slot, and a crash during that change left no witness. The leader now keeps an exclusion while its slot is silent (015dbf0). All 150 further runs passed.

## A voter that was removed during a cut

It waited up to 12 s for Raft's notice of its removal, behind the retransmissions of connections that the cut had stalled. A voter without a leader already polled the peer ports. If a leader of its own group answers there, it now asks whether it is still a member. In a test that withholds Raft's traffic, it serves again 0.1 s after the cut, and before did not within 30 s.

## What still waits

- Two crashes so close together that no exclusion was committed. The survivor cannot tell that from having been cut off while the others wrote.
- A silent coordinator, and a crash of another that lasts longer than the lease.
- The excluded slot returns while a voter that is bound permanently has crashed or is cut off. The status then says that nothing is lost. Reads and writes go on, but no failover. A leased exclusion would not help: the excluded slot may have served with the other voter since, and returned on an old disk.
- A power loss with a server absent. Its logs could be decided from two copies under the assumption above, but the servers promise more: they survive two damaged disks.

`status` exits with status 1 when there is no leader, although it answers. Its counts are then zeros that mean "unknown", and a script that waits for zero unavailable regions must not go on.
