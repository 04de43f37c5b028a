# B2842: `BETWEEN` refused a parameter that it used twice

Status: fixed

- **Found by:** a model that tested 0.6.0, as two leads.
- **Symptom:** `meter_id BETWEEN $1 AND $1 + 2` and `$1 BETWEEN kwh AND $2` got 42P08. `coalesce(1.5, 2::real)` got 42804. PostgreSQL answers all three.
- **Cause:** Both bounds were bound before the first comparison had typed its parameter. The conversion of an exact number to `real` is not implicit here.
- **Fix:** The comparisons are bound in PostgreSQL's order. The mix with `real` gets 0A000, like its arithmetic.
- **Cost:** None.
- **Test:** A line of `testdata/queries.sql`, and two of `testdata/refused.sql`.
