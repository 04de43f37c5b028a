# W2765: `--key-since 1970-01-01` selected keys without a time

Status: fixed

- **Found by:** a model that tested the code after 0.6.0, which has it too.
- **Symptom:** With that date or an earlier one, `count`, `scan` and `export` included a row such as `0000000042#status`. With the next day they did not.
- **Cause:** The flag gave the zero `TimeRange`, which means no selection by key times.
- **Fix:** The commands then pass an end after every key time. In the Go client, the zero value keeps its meaning.
- **Cost:** That flag now needs a schema with that date too.
- **Test:** `TestTypedCommandsAgreeOnOtherKeys`.
