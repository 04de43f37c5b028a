# L2950: a caller's GOAWAY confirmed a lost reply, and the resend applied twice

Status: fixed.

- **Found by:** an independent model tester. Release 0.6.0 has it too.
- **Symptom:** A gateway got SIGTERM during a deletion by Node's client, and the reply was lost. The resend to the restarted gateway deleted a later, acknowledged write.
- **Cause:** A GOAWAY without an error confirmed the replies of the last second, as the sign of a closed client. But Node answers the gateway's GOAWAY with its own, while its calls go on.
- **Fix:** Only the answer to a ping confirms a reply. A GOAWAY says nothing about what its sender has read.
- **Rejected:** Ignoring it only while the gateway drains, or only from Node. By reading, Node also sends one when it drops a subchannel, and Go whenever it gives up a connection.
- **Cost:** A caller that closes its client at once leaves a record slightly more often, as in [B2220](bug-B2220-exited-caller-leaves-record.md). Of 3,000 equal writes of a Go stub, each followed by a close, 2 got `Unknown`, against none before. Of 450 by Python, none did.
- **Test:** `TestGoAwayOfACallerConfirmsNoLostReply`.
