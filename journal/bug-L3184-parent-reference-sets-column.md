# L3184: a path through `site=north/..` overwrote the column `site`

Status: fixed.

- **Found by:** a model that tried to break the fix of W3130, which caused it.
- **Symptom:** Rows of a directory that is not below `site=north` got that value.
- **Cause:** The names came from a directory's path as it was typed.
- **Fix:** They come from the cleaned path, as those of a file do.
- **Cost:** None.
- **Test:** A path of `TestDirectoryOfArgumentSetsColumnOfSchema`.
