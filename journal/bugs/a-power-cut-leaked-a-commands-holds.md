# A power cut leaked a command's holds

- **Bugs:** K11
- **Status:** fixed
- **Tests:** `TestAPowerCutDuringARestoreLeaksNoLayer` in `test`
- **Cost:** None.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A machine lost power during a `restore`. The next command did not release its hold, and the layers stayed for ever.

## What caused it

A journal from an earlier boot cannot be told from a copy whose original is alive, so `Recover` left it alone. The commands' holder sends no heartbeats, so it never became a suspect.

## How it was fixed

A journal's name now has the boot ID and a fingerprint of the hardware, from the same facts by which the agent knows its machine. If the hardware is the same and the boot is another, the run has died, and the next command takes the journal over. The holds of an `attach` stay, as they do within a boot.

## Limits

A machine with neither a firmware UUID nor a real network card cannot prove that it is the same. Its journal looks exactly like a copy whose original is still running, and releasing that one's holds could lose data.
So the holds stay until they are released or fenced, and `tidemark leftovers` lists them.

## Review

A second engineer read the takeover, and found that it releases no hold that has an owner or was handed over. A clone with the same firmware UUID and network addresses would pass for the same machine, and could release the hold of a command that is still running on the original.
