# A lost open that was never answered leaves a hold

- **Bugs:** lost-open-holds-base
- **Status:** fixed
- **Tests:** `TestALostOpenThatWasNeverAnsweredLeavesNoHold` in `internal/shard`
- **Cost:** That of [opens that wait for the bucket](two-hosts-opened-one-sandbox.md).

## How it showed

An open pinned its base on another shard. Its reply was lost, and then its own shard lost it. The retry was refused, or got a later head, so the holder never heard of the first hold. The simulation found this.

## Why it stayed open

The first open of each fork could wait for the bucket before it pins, but it would then fail in an outage. Or the base's shard could end the holds of lost opens once the doubt is over, as it does those of lost links.
It would have to ask about each, since a receipt or a retry may have brought the open back, and a mistake there ends the hold of a running VM. That needs a model first.
Nor can the refused retry end the hold of its token. It may be a late copy of an open that was answered, and whose VM still reads that base.

## The fix

Every open now waits for the bucket, which was the first of those options. The base is pinned only after that, so each retry finds the open, and is sent on to the same hold.
We had expected this leak to need a fix of its own. The simulation no longer ends any stray hold, and finds none.

The earlier test rolled back the bucket too, which would now undo a write that the store has confirmed. The present one keeps the write from reaching the bucket instead.
