# W261: two freezes within a minute counted as one

Status: fixed.

- **Found by:** a script of the [model of time](monotonic-time.md), while fixing [W260](bug-W260-base-of-an-earlier-freeze.md).
- **Symptom:** Corrected clocks ended a freeze of expiry, and another began within a minute. A restore to an instant of the second had cells that had expired between the two.
- **Cause:** A freeze is identified by the last checkpoint of cluster time, which was not yet due for renewal.
- **Fix:** A keeper renews the checkpoint before it ends a freeze.
- **Test:** The model's script "a freeze that follows another at once has its own expiry".
