# V2003: a refused Select took 0.5 s of CPU

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A client without a grant sent plans with 32,768 constants. `limit` and `status` did not count them, and each could add a schema to an uncharged cache.
- **Cause:** The plan was decoded and compiled before `pinView` checked the right.
- **Fix:** [One place authorizes every call](authorizing-first.md). A refused call counts against its client. The compilation of an authorized plan is charged as work, and the cache of schemas is bounded by 512 KiB of definitions.
- **Test:** `TestEveryMethodAuthorizesBeforeItDecodesOrWaits` sends a malformed plan, and `TestRefusedRequestsCountAgainstTheLimit`. In the script, 208 refused requests took 0.5 s; before, 63 to 92 took 18 to 38 s.
