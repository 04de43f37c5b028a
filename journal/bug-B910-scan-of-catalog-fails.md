# B910: `regiondb scan system.catalog` failed

Status: fixed. No release had it.

- **Found by:** a model that ran the manual's commands.
- **Symptom:** `scan` and `get` of that table ended with `table not found`, if a server's name or a boundary had 8 bytes, as `server-1` has.
- **Cause:** Since 86196baf, text output describes the table at its first value of 8 bytes, to print aggregate cells in decimal. The catalog has no definition. The only test passed `--keys-only`.
- **Fix:** The catalog is not described.
- **Test:** `checkRowCommands` in `TestClientCommandsOverTLS`.
