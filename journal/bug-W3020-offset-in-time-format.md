# W3020: a time format with the text `UTC+1` read the clock as UTC

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** `import --time-format '%d.%m.%Y %H:%M UTC+1' --time-zone UTC+1` stored every reading an hour late. A literal `+01:00` gave way to `--time-zone`, and `--date-order dmy` to `%x`.
- **Cause:** The check of literal text looked only at words, and nothing compared the two flags.
- **Fix:** A literal offset must be that of `--time-zone` in winter and summer. A `--date-order` that contradicts the format is refused.
- **Cost:** Both refusals are new. A minus sign that separates the clock's own numbers, as in `%H-%M-00`, stays plain text.
- **Test:** `TestLiteralOffsetIsAppliedOrRefused`, `TestDateOrderMustAgreeWithTheFormat`.
