# A late success stayed a failure

**Found by** a model that tested cb26539d.

**How it showed.** A checkpoint timed out and was finished in the background. The volume kept its error, and `agent_volume_failed` stayed on.

**Cause.** Only the next call of `Publish` cleared the error.

**Fix.** The error is kept with its checkpoint's generation, and is not shown once a snapshot has that generation.

**Tests.** `TestACheckpointThatSucceedsLateIsNoFailure` in `internal/agent`.
