# W2015: a Parquet float became another integer

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The FLOAT 123456792 was stored as 123456790.
- **Cause:** The shortest text that identifies a float is padded with zeros.
- **Fix:** An integer below 10^21 is written with all of its digits, also without a schema. Larger ones have an exponent, which `bigint` refuses.
- **Rejected:** Exact digits only for `bigint`. A key part, a `numeric` and `aggregate` read the same text.
- **Cost:** The stored text of such floats differs from that of 0.6.0.
- **Test:** `TestTypedNumbersAreExact`.
