# V2006: `sql --csv` printed formulas, and messages printed escape sequences

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A stored `=1+1` reached a spreadsheet as a formula. The key of a schema and the names of imported files reached the terminal unescaped.
- **Cause:** `printCSV` followed only PostgreSQL's `COPY`. Each message had to quote its own values, and several did not.
- **Fix:** Text, arrays and column names go through `bulk.EscapeField`. The standard error of every command is a writer that escapes control characters, so no message can forget it. A typed export's `-Infinity` stays as it is: that text is constant, and no formula that a writer chooses.
- **Cost:** In `sql --csv`, text that begins with `=`, `+`, `-` or `@`, or with a space, gets an apostrophe. `--json` and `COPY` give it unchanged.
- **Test:** `TestSQLCommand` and `TestMessageOfAnyCommandDrivesNoTerminal`.
