# B65: a value predicate is refused on a row above 56 MiB

Status: open.

**Found by** an independent model tester, clients.

**Symptom.** On a row of 60 MiB, `CheckAndMutateRow` with a `value_range` over all columns gives `InvalidArgument`. `ReadRows` with that filter works.

**Cause.** The gateway reads the selected cells, and makes the write conditional on their digest. The owner must hold them all for both steps.

**Tests.** `TestValuePredicateWorksOnAWideRow` is expected to fail.

**Not attempted,** for lack of time. The gateway could [read the row in parts](wide-row-filters.md), but the owner needs a digest that it computes in parts too. A digest without values would miss an overwrite at the same timestamp.
