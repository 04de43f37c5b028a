# H136: earlier journal damage still counted for the logs of earlier releases

Status: fixed.

- **Found by:** an independent model tester, log journal, as a remainder of [H123](bug-H123-earlier-damage-blocks-later-log.md).
- **Symptom:** During an upgrade, one of four servers restarted on a torn journal, and writes went on. Later all stopped, and two returned on new disks. Three of four regions awaited `--accept-data-loss`, although the upgraded server had every record.
- **Cause:** A writer of 0.4.0 or earlier stores no disk ids, and a store took every such member of a segment for its own. The processes of the other servers thus kept its unverified ends in force.
- **Fix:** A store skips the members on other servers.
- **Tests:** `TestEarlierJournalDamageBlocksNoLaterSegmentWithoutDiskIDs`, and two mutants.
- **Cost:** A start on a damaged journal also lists the servers.
