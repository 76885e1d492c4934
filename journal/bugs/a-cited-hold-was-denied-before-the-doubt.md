# A cited hold was denied before its shard's doubt had begun

The promise check's `tickets`, with seed 67, had one false `not_granted`. An `AddLayers` cited an early pin that a `recover` had lost, and arrived in the recovered shard's first instant.

A request reads the holds that it cites on its own shard without a commit, and only then waits for the shard to serve. Until then the shard has no doubt, or does not know its extent. So the lost hold seemed to have ended, and that refusal was recorded for good.
We found this by reading. Our first guess, `lookAnd`, was wrong, because that read refuses a shard that does not serve.

`MayRestore` now says yes while the shard does not serve, so the caller retries. `TestNoHoldHasCertainlyEndedBeforeItsShardServes` shows it.
