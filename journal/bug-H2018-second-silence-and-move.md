# H2018: a put took 33 s after connections went silent twice

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A proxy discarded the bytes of all open connections twice within a minute, and the region moved during the second silence.
- **Cause:** A server that was slow before gets 20 s of silence, and the new owner's time began anew.
- **Fix:** An operation that has already waited through a silence gives any other connection only 5 s.
- **Rejected:** One timeout for the whole operation. It redialed a server with a long backlog until requests failed, which `TestServerWithALongBacklogIsNotRedialedByEveryRequest` showed.
- **Cost:** Such an operation can replace the connection of an overloaded second server once.
- **Test:** `TestMoveBetweenSilentConnectionsRestartsNoTimeout`.
