# B65: a value predicate was refused on a row above 56 MiB

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** On a row of 60 MiB, `CheckAndMutateRow` with a `value_range` over all columns gave `InvalidArgument`. `ReadRows` with that filter worked.

**Cause.** The gateway read the selected cells, and made the write conditional on their digest. The owner had to hold them all for both steps.

**Fix.** The gateway [reads such a row in parts](wide-row-filters.md). The condition has the selection and digest of each of those reads, and the owner repeats them one after another.

**Tests.** `TestValuePredicateWorksOnAWideRow`, in which a value is also overwritten at its own timestamp between the two steps.

**Cost.** The region's other writes wait while the owner repeats the reads, of which there may be 4,096. Servers of earlier releases refuse the condition.
