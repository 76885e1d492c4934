# An expired open kept its place

**Found by** a model that tested cb26539d.

**How it showed.** The shard of a sandbox's template was away for longer than the token window. The open's retry got `token_expired`, but its holder stayed the writer.

**Cause.** The place is taken before the other shard grants the hold. A late copy of an open that succeeded gets `token_expired` too, and must free nothing. Nothing recorded which case it was.

**Fix.** The open's record says that it awaits its hold, and a second decision clears that before anybody hears of the place. If the token expires first, the place is freed, by a retry or when the record is dropped.
Answering the retry with the place and an ended hold was rejected: every caller would have had to close it, and one that never retries could not.

The first version did not wait for the bucket to have that decision. It then had to spare every place from before a cold start, so a long outage of the whole cluster still showed the bug.

**Cost.** One more commit and one more wait for the bucket, for an open whose template is on another shard, until the sandbox's first checkpoint. That was not measured. Two new fields in row format 12.

**Tests.** `TestAnExpiredOpenKeepsItsPlaceOnlyIfItWasAnswered`, `TestAnOpenThatExpiresAfterAColdStartKeepsNoPlace` and `TestAnOpenIsNotAnsweredUntilTheBucketKnowsThat` in `internal/shard`.
