# B107: expired versions of a wide row were neither counted nor removed

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** A family had a TTL and `min_versions`, and a column two versions of 100 kB. After the older one had expired, `table undrop` gave no warning and deleted `TABLE@ID`, its last copy. In an idle region that version stayed in its file.
- **Cause:** The count of expired cells and a file's rewrite time both restarted the version index at each fragment of a wide row, so `min_versions` seemed to keep the first versions of each.
- **Fix:** Both use one reader that continues a column across fragments.
- **Test:** `TestExpiredVersionOfAWideRowIsCountedAndLeavesTheFiles`.
- **Cost:** Every file of a table with such a family is rewritten once after the upgrade, also if it had no rewrite time.
