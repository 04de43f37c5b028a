# W2762: `import` stored U+FFFD for bytes that the encoding lacks

Status: fixed

- **Found by:** a model that tested the code after 0.6.0, which has it too.
- **Symptom:** A UTF-16 file that was cut inside a code unit, a user-defined character of Shift JIS, or a wrong `--encoding` gave values with U+FFFD, and exit status 0. Two keys that differed only there became one row.
- **Cause:** The library's decoders replace invalid input. Only UTF-8 and the names in a zip archive were checked.
- **Fix:** `strictDecoder` fails if its output has U+FFFD and does not encode to the input again. The check precedes the first write, and names the line. The first version also refused the control characters of ISO 8859, which the library lacks; `isoDecoder` adds them.
- **Rejected:** Refusing every U+FFFD, which a UTF-16 file can hold. Passing the line on to `--skip-bad-lines`: after an invalid byte, the line's end is uncertain.
- **Cost:** Two searches of the decoded text, not measured. UTF-8 has none.
- **Test:** `TestUndecodableBytesAreRefused`, `TestControlCharactersOfISO8859AreDecoded` and `FuzzUTF16`.
