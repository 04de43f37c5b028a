# H2523: beside a hung disk, each block took 5 s while another holder was down

Status: fixed.

- **Found by:** a model that tried to break the fix of H2009
- **Symptom:** A count of 10,000 rows failed after 32 s, although the third server had a copy.
- **Cause:** After an abandoned read, the reader asked only the first peer before it tried the hung disk again. No release has this bug.
- **Fix:** `readRemoteCopy`, from the fix of H2520, asks every peer.
- **Test:** `TestHungDiskBesideADeadServerDelaysOneRead`.
