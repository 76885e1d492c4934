# A discarded `--save-as` left a writer

**Found by** a model that tested cb26539d.

**How it showed.** The checkpoint timed out, the volume was discarded, and the checkpoint appeared. The host stayed the new sandbox's writer.

**Cause.** A close freed only the recorded place. That of a `--save-as` is known only from the reply.

**Fix.** The agent keeps the checkpoint's hold, repeats its publish until the answer is final, and frees the place. `Journal.Recover` does the same for a publish with `stay_open` whose owner has gone.

**Cost.** A request that never arrived is now delivered, so the discarded checkpoint appears.

**Tests.** `TestADiscardedSaveAsLeavesNoWriter` and `TestADiscardedSaveAsLeavesNoWriterAfterARestart` in `internal/agent`.
