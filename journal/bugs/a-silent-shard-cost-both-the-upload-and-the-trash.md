# A silent shard cost both the upload and the trash

**Found by** a model that tested cb26539d. `TestTrash` had failed once with the same symptom.

**How it showed.** Trash on shard 2 filled a quota, and shard 1 was frozen. An upload got a final `quota_exceeded`, and the trash was destroyed as well.

**Cause.** Shard 0 asked the shards for room one by one, within 2 s, and took silence for a no. That no was remembered for other callers.

**Fix.** Nobody is asked for room any more: [the trash never empties early](a-push-that-could-not-fit-emptied-the-trash.md). The refusal is now true, and destroys nothing.
cb26539d had detached the question from the caller's deadline, which mended one source of silence and left the others.

**Test.** `TestTrash/ItOutlastsAFullQuota` in `test`.
