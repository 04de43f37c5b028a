# B2010: the console collapses a hot key's spaces, and hides an overload

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0 in a browser.
- **Symptom:** "Hottest keys" shows `a  b` with one space. Under 1,500 concurrent scans, the state is `healthy` in over half of the samples. Under 30,000 concurrent gets, the plot shows a p99 of 16 µs while the client sees 2.7 s.
- **Cause:** The key's cell lacks a `code` element. The plot omits the time in the queue. The changing state has not been traced.
- **Test:** `TestHottestKeyKeepsItsSpaces`, which is expected to fail. The other two symptoms have none.
