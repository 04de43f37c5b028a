# B103: `status` asked for more servers when they had wrong directories

Status: fixed.

- **Found by:** a model developer, from a lead of an independent model tester.
- **Symptom:** All servers restarted on empty data directories. The summary said "start more servers", and only the details named the directories.
- **Cause:** That action stood for every wait during which no server was down.
- **Fix:** It is given only with fewer than three machines. Otherwise the summary names the awaited servers' `--data-dir`, mounts and network.
- **Test:** The cases "wrong data directories" and "too few machines" of `TestSummaryNamesStateCauseAndAction`.
- **Cost:** None.
