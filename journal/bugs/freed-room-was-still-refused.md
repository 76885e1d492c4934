# Room that a deletion had freed was still refused

**Found by** a model that tested the collector at cb26539d.

**How it showed.** After 70 quiet seconds, `rm --now` emptied a namespace. Four seconds later a push of 2 MiB, under a quota of 3 MiB, got `quota_exceeded`.

**Cause.** [The deletion did not wake its shard](a-deletion-woke-no-sleeping-shard.md), so the layer stayed charged for up to 30 s.

**Fix and cost.** As there.

**Test.** `TestAChangeWhoseAnswerWaitsForTheBucketWakesItsShard` in `internal/shard`.
