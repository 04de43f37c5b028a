# H1251: a server computed numerics beyond the limit of SQL

Status: fixed. No release had it.

- **Found by:** a review, with constants such as `1e-400`.
- **Symptom:** `max(kwh * 1e-400 * 1e-400 * 1e-400 * 1e-400 * 1e-400)` failed with SQLSTATE 58000 and "malformed encoding". A plan that compared a product with a scale of 14,000 took 26 s for one page, whose budget is about 2 ms.
- **Cause:** Only the number of factors was bounded, and each may have 2,000 digits. The client decodes no more than that, and a page does not count a scale as work.
- **Fix:** A result beyond the limit of SQL's own arithmetic is an error that names the row. A plan with a long constant gathers no rows into batches, since a gathered row has no key: a first version ended the page at an earlier row.
- **Tests:** `TestFormulaBeyondTheNumericLimitIsAnError`, `TestFormulaOverflowNamesItsRow`.
- **Cost:** The SQLSTATE is 22000, not 22003. Within the limit, the slowest page that was tried still takes 0.6 s: 1,000 comparisons of numbers whose scales differ by 2,000.
