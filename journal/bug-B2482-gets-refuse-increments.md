# B2482: concurrent gets of 10 kB made the same client's increments fail

Status: fixed.

- **Found by:** a model that tested the fix of H2003.
- **Symptom:** Beside 3,000 concurrent gets of a Go client that read every reply, 186 of 307 increments got `Unavailable`, which no client retries.
- **Cause:** A reply above 8 KiB kept its buffer of 56 KiB, and was charged for it. Beyond the connection's share, every method was refused at once.
- **Fix:** A message of up to half the buffer is copied. A call that is sent once has a limit that is higher by half, so reads are refused first.
- **Rejected:** No limit for those calls, with which a caller that does not read could fill the gateway again.
- **Cost:** A copy of each message of 8 to 28 KiB, which was not timed by itself.
- **Test:** `TestUnreadRepliesFillMostOfTheirShareAndRefuseNoIncrement`.
