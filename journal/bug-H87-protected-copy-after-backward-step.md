# H87: after a backward step, a protected copy stopped `replicate`

Status: fixed.

- **Found by:** independent model tester, core.
- **Symptom:** The source's time stepped back by 30 s. It then wrote a row and deleted the range of its older ones, which its protection allowed. The protected copy refused that deletion.
- **Cause:** The barrier of H59 was skipped for a change time after cluster time, which idle regions do not reach.
- **First fix, since deleted:** If the source was protected, the command applied the changes of all other rows before those of the copy's first row.
- **Fix:** Change times after the step do not order the writes of different regions, so the copy follows the source's [recorded check](bug-B42-protected-copy-judges-each-region.md). If a passed deletion covers all its own rows, it deletes the first by a mutation and the others as a range.
- **Tests:** `TestProtectedCopyFollowsAProtectedSourceAfterABackwardStep`, `TestProtectedCopyFollowsAnUnprotectedSourceAfterABackwardStep`.
- **Limit:** Without a complete check, the feed does not show whether the other row preceded the deletion, and the copy still refuses it.
- **Cost:** The copy can be empty until the other row arrives.
