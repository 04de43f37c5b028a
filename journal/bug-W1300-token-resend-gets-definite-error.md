# W1300: the resend of an applied write with a token got a definite error

Status: fixed before its release, for callers that support cookies. For other callers with tokens, see [W2018](bug-W2018-resend-reaches-recreated-table.md).

- **Found by:** reading, and reproduced in [the last check of 0.6.0](promise-check.md#the-last-check-of-060).
- **Symptom:** A caller declared cookies and set `idempotency` tokens. Its first attempt applied. The resend got `ResourceExhausted` from an overloaded gateway, or `NotFound` after the table was dropped. Both say that the write did not apply. Google's Go client 1.58 and its Java clients 2.68 and 2.80 set no token.
- **Cause:** Tokens exempted a call from the cookie, but `admitBulkRequest` takes an attempt without a cookie for one before which nothing has applied. It runs before the tokens are decoded.
- **Fix:** A caller that supports cookies needs one, with or without tokens. The tokens remain the request ids.
- **Rejected:** `Unavailable` or `Unknown` for every shed batch. Clients repeat the first until their deadline, and the second withholds an outcome that is known.
- **Limit:** A generated stub resends by itself, and nothing tells its resend from a first attempt. An overload gives it `Unavailable`, and a dropped table still `NotFound`, as by reading in 0.5.0. Its program has seen the earlier attempt's status. [The rules](../docs/formats/resends.md#tokens) now say so.
- **Test:** `TestCallerWithCookiesAndTokensAppliesNothingWithoutACookie`.
