# W91: `Until` let earlier changes follow a change of families

Status: fixed.

**Found by** a model developer, from a lead of an independent model tester, histories.

**Symptom.** A feed ended at an `Until` between two regions' reports of a dropped family. When it resumed, 44 and 71 puts to that family followed the first report, in two runs. `ApplyChanges` had dropped the family, and failed on them.

**Cause.** A report waits until every range has no earlier change left. A range that had reached `Until` counted as having none.

**Fix.** The feed reads ahead in such a range. If a change precedes its report, the feed fails with `ErrInvalid` before the first report, and its cursor resumes with a later `Until`. No result is correct then: the report is due by `Until`, and must follow a change that is not. `restore --at`, `replicate` and Bigtable's change streams handle the reports themselves, and set `IgnoresFamilyOrder`.

**Test.** `TestUntilDuringChangeOfFamiliesKeepsTheOrder`.

**Cost.** That error ([B99](bug-B99-until-is-refused.md)). If a feed begins or ends during a change of families, it reads ahead in each range without a report, one at a time.
