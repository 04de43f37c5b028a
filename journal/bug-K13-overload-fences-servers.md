# K13: overload or a cold start may fence healthy servers

Status: not reproduced. No run on one machine had a fence. Hundreds of machines were not tried again.

**Found by** a model review of the journal.

**Symptom.** Earlier runs on many machines fenced healthy servers under saturation and at a cold start with TLS, and 16 of 959 without a fault.

**Tried.** Four servers, three coordinators and the load shared four cores, without TLS. 4,000 concurrent scans on 4 and on 1,000 clients, and then as many gets and puts, were started for 15 s each. The coordinators logged no fence.

Six TLS servers and three coordinators then got 1,500 clients, a tenfold burst for 20 s, and a cold start of all clients within it. Release 0.5.0 on 0.4 cores at 66,000 operations a second had no fence. Neither had 0.6.0 on one core at 26,000, although 9,883 calls failed before the generators, on two cores, ended the run.
