# H91: a failed disk made the journal's cleanup grow without bound

Status: fixed.

- **Found by:** the simulation, in seed 41198 at ff3cb2ae. It was not shown on real processes.
- **Symptom:** After 23 s of I/O errors, a server logged a warning of 247 kB four times a second. Formatting these exhausted the simulation's memory.
- **Cause:** Each failed append added a file to remove. Each failed removal nested one more `errors.Join`, whose text takes quadratic time and memory.
- **Fix:** After two new files without a successful write, the journal starts no other until it has removed the older one. The first fix covered only failed creations, so files still accumulated while syncs and removals failed. The cleanup reports only its first error, as do the collection of sorted files and the cleanup of a removed server. The repair of a log still joins its errors, because callers look for each kind.
- **Tests:** `TestFailedDiskAccumulatesNoFilesOrErrors`, `TestFailedSyncsAndRemovalsAccumulateNoFiles`.
- **Cost:** One removal for each failed append.
