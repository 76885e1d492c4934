# A deletion did not wake a sleeping shard

**Found by** a model that tested the collector at cb26539d.

**How it showed.** With the default collector, a chain that crossed shards lost one layer in 30 s. Of 60 layers on 12 shards, 41 were left after 400 s.

**Cause.** A decision whose answer waits for the bucket ends by preparing a record, which is housekeeping. The arbiter asked only afterwards whether the decision had changed anything, and took all of it for housekeeping.

**Fix.** `Tx.NoteWrites` notes the change, before the record is prepared. That covers every such decision: deletions, durable releases and releases of links.

**Cost.** A shard whose callers all wait for the bucket no longer sleeps while they write. That was not measured.

**Test.** `TestAChangeWhoseAnswerWaitsForTheBucketWakesItsShard` in `internal/shard`.
