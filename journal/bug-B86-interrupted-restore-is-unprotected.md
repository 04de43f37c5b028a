# B86: an interrupted restore left a table without its deletion protection

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** `restore` was killed while the leader created the table. The table had every row, but no protection and none of the grants of `--grants`, and the repeated command was refused.
- **Cause:** The command set both by later requests.
- **Fix:** The request that creates the table has both. The later requests remain for a leader of 0.4.0, which ignores them.
- **Test:** `TestInterruptedRestoreLeavesNoTableWithoutItsProtectionAndGrants`.
- **Cost:** Two more fields in that request.
- **Failed attempt:** A protection from the start of the creation refused the rewrite of `--no-ttl`. It is set when the table becomes ready.
