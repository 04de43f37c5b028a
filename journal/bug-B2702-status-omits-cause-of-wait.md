# B2702: `status` truncated the cause and the remedy of a wait for mounts

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md). No release has this bug.
- **Symptom:** Only `--json` showed that a mount was missing, or what to do after a return to earlier directories.
- **Cause:** Both texts followed a list of servers in one blocker, of which `status` shows 200 characters.
- **Fix:** Each is a blocker of its own, before all others, and ends with its names.
- **Test:** The tests of L2362 check the shortened texts.
