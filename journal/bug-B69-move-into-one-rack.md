# B69: a move could confine files to one rack

Status: fixed.

**Found by** an independent model tester, from the code.

**Symptom.** In a test of the file store, a relocation dropped the only copy in a live second rack.

**Cause.** The leader plans without the servers that it suspects, and `Relocate` counted only machines.

**Fix.** `Relocate` refuses such a replica set, as writes and repair do, unless all files are in one rack already.

**Test.** `TestRelocateKeepsTheCopyInALiveSecondRack`.

**Cost.** Such a move fails until the suspicion ends or the server is fenced.
