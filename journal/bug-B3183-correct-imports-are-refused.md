# B3183: three inputs that 0.6.0 imports correctly were refused

Status: fixed.

- **Found by:** a model that tried to break the fixes below, which caused them.
- **Cost:** None.
- **Test:** Cases of `TestKeyWithSwappedPartsIsRefused`, `TestLiteralOffsetIsAppliedOrRefused` and `TestByteOrderMarkOfConcatenatedFileIsNoData`.

| Input | Cause | Fix |
| --- | --- | --- |
| `--key 'north#{meter}-{channel}#{time:unix}'` | The fix of W3131 compared positions whenever the counts of parts were equal. | It does so only if the literal texts are equal too. |
| `--time-format '%Y-%m-%d-00:00:00'` | That of W3065 took `-00:00` for an offset. | Minus zero after a date alone is midnight. |
| Concatenated files that begin with a byte-order mark and `sep=;` | That of W3028 refused every such line below a header. | That line passes. |
