# L273: the last of a repeated flag won silently

Status: fixed.

- **Found by:** a model that did a utility's work with release 0.5.0.
- **Symptom:** `table create --family daily --ttl 10y --family raw --ttl 90d` gave both families 90 days. `delete-range --prefix A --prefix B` left A, and exited with 0.
- **Fix:** Before any command runs, the flag library's own parser counts its flags. Only a list, or a switch with the same value, may repeat. `bench --server-flag` now replaces the launcher's flag instead of repeating it.
- **Tests:** `TestRepeatedFlagIsRefused`, and `TestOnlyListFlagsAreRepeatable` for every flag of every command.
