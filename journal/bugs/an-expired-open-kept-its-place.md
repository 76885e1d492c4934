# An expired open kept its place

**Found by** a model that tested cb26539d.

**How it showed.** The shard of a sandbox's template was away for longer than the token window. The open's retry got `token_expired`, but its holder stayed the writer.

**Cause.** The place is taken before the other shard grants the hold. A late copy of an open that succeeded gets `token_expired` too, and must free nothing. Nothing recorded which case it was.

**Fix.** The open's record says that it awaits its hold, and a second decision clears that before anybody hears of the place. If the token expires first, the place is freed, by a retry or when the record is dropped.
Answering the retry with the place and an ended hold was rejected: every caller would have had to close it, and one that never retries could not.

**What is left.** The second decision does not wait for the bucket, so a cold start can lose it. The place of an open from before a cold start of the sandbox's own shard therefore stays, and needs a takeover.

**Cost.** One more commit for an open whose template is on another shard, until the sandbox's first checkpoint. A new flag in row format 12.

**Tests.** `TestAnExpiredOpenKeepsItsPlaceOnlyIfItWasAnswered` in `internal/shard`.
