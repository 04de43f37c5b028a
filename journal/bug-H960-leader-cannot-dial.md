# H960: a leader that could not dial kept leading while a follower was down

Status: fixed. No release had it.

- **Found by:** a model review of the fix of [H148](bug-H148-leader-refuses-connections.md).
- **Symptom:** One of three coordinators was down, and the leader could open no new connection. It did not hand over, so it could reach no restarted server.
- **Cause:** A successor needed inbound probes from a majority. The remaining follower could receive those only from the leader.
- **Fix:** If a majority connects to the leader, the fault is in its outbound direction, and each of those voters is a successor too.
- **Test:** `TestLeaderThatCannotDialHandsOverWhileAFollowerIsDown`.
- **Limit:** A leader that accepts no connections stays while a follower is down. The other could not reach its grantor, and so would confirm no expiry.
