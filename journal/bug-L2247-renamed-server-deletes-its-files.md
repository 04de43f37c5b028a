# L2247: a renamed server without its identity deleted the last copies

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The hosts got other names, so each server refused its directory. The operator deleted `identity.json`. The servers joined as new ones and deleted every file, while the cluster awaited those files.
- **Cause:** A directory without an identity counted as new, whatever it held. The refusal named no remedy.
- **Fix:** The refusal proposes the former `--name`. `data_disk.json` also names the server. Directories with files or a journal, and no identity at all, start only under the name of a registered server.
- **Rejected:** Refusing them under any name: deleting a damaged identity is the documented repair.
- **Cost:** A new server needs empty directories. One that lost all its identities and starts under the name of another registered server still deletes the files that are not listed for that one.
- **Test:** `TestNewServerRefusesAUsedDirectoryWhoseIdentitiesWereDeleted`.
