# B2386: a table that was created while cluster time was ahead refused all tokens

Status: fixed.

- **Found by:** a model that tested the fix of [W2018](bug-W2018-resend-reaches-recreated-table.md).
- **Symptom:** After the clocks were corrected, each write with a token got `Unknown`.
- **Cause:** Each `start_time` preceded the stored time of the table's creation.
- **Fix:** The gateway ignores that time while it is over 3 s ahead.
- **Rejected:** Lowering the stored time, which gateways have cached.
- **Cost:** Until then, a resend can reach such a table from its predecessor. Tokens are refused for 3 s when cluster time catches up.
- **Test:** `TestTokenAppliesToATableThatWasCreatedWhileClusterTimeWasAhead`.
