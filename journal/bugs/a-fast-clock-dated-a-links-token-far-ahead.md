# A fast clock dated a link's new token far ahead

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFastClockDoesNotDateALinksNewTokenFarAhead` in `internal/recoverer`
- **Cost:** A shard whose horizon is more than a window behind may need one more round to settle.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

By reading, and then in the test, which failed without the fix. A leader whose clock was ten years fast gave its links tokens of that date. Their parents' shard would have kept each token's record for ten years. Nothing was lost.

## What caused it

A recovery dated the new tokens by the leader's clock. A new link's date is bounded by its request's, but here there is no request.

## How it was fixed

The first new token is at most a window ahead of the present that the shard's horizon shows. If the parent's shard refuses it, the next has [that shard's date](a-slow-clock-kept-the-shards-from-settling.md), whatever the leader's clock says.

## It came back

The test was deleted with the rounds of recovery, since no running shard gave a link a new token any more. The next commit did so again, for a tentative link whose hold was never restored,
and dated the token by the leader's clock. The test is now in `internal/shard`, where it showed a date ten years ahead.

A new `AddLayers` now dates that token as it dates a new link. A seal, a publish, a retry and a receipt still go by the clock, because they may have no recent token,
and the horizon is far behind after downtime. Under a fast clock that keeps one token's record for too long. A full fix needs the parent's shard to give its date when it refuses a token.

`TestASealUnderAFastClockDatesNoTokenFarAhead` in `internal/shard` shows that for a seal, and is expected to fail. No fix was built. Dating each token two windows after the refused one needs no new field,
but after a day's downtime an honest seal would need many rounds, which is worse than one row.
