# B2824: `import --bulk` exceeds its 500 MB for a row with millions of cells

Status: open. No fix has been tried.

- **Found by:** a model that ran a suspicion of [B117](bug-B117-unmeasured-memory.md).
- **Symptom:** One row with a million versions took 409 MiB, and one with four million 1,290 MiB. Both imports succeeded.
- **Cause:** The temporary file is sorted by row key alone. So the check for duplicates has an entry for each cell of a row, and the assembler holds the row whole to sort it.
- **Remains:** A fix must sort that file by column and timestamp too. The checks of a resumed import also compare whole rows.
- **Test:** `TestOneVeryWideRowFitsTheBudgetOfTheAssemblers`, which is expected to fail.
