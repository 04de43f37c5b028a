# W2005: a numeric time zone had the wrong sign, and the reported one could not be set

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `SET TIME ZONE '-13'` selected 13 hours east, and `'+13'` was refused. After `SET TIME ZONE 2`, the gateway refused the `<+02>-02` that it had reported, so PgBouncer closed the connection.
- **Cause:** Only up to 12 hours counted as a number, and more fell through to the POSIX form, which has the opposite sign. The reported name was built apart from the function that reads names.
- **Fix:** Every integer becomes the name that PostgreSQL reports, and the zone is read from that name. Offsets outside 12 hours west to 14 hours east are errors.
- **Rejected:** Wider offsets, which no place has.
- **Cost:** None.
- **Test:** `TestOffsetZonesEqualPostgresAndCanBeSetAsReported` compares nine spellings of 33 offsets.
