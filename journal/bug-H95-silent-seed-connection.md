# H95: an idle client kept its seed's silent connection

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** Every server that an idle Go client or gateway knew was replaced, and the old ones hung. The seed's name or proxy led to a new server, but calls timed out.

**Cause.** The first lookup had left a connection to the seed's old server. Only requests and lookups replaced a silent connection. A client with cached routes sends its seed only probes.

**Fix.** An unanswered probe of a seed counts towards the silence after which its connection is replaced.

**Tests.** `TestIdleClientReplacesTheSilentConnectionOfItsSeed`.

**Cost.** None. The first calls still wait for 5 to 10 s.

**Not reproduced** if the old servers close their connections, or if a seed has no earlier connection.
