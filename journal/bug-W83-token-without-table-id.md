# W83: the tokens of an immediate split had no table id

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A change stream without `start_time` over more than 16 regions closed with tokens. After the table was dropped and created again, they continued on the new one without `DataLoss`.

**Cause.** The search for the current position kept only the positions of its cursors.

**Fix.** It keeps the cluster and table ids too.

**Tests.** `TestTokenOfAnImmediateSplitBelongsToItsTable`.

**Cost.** None.
