# A slow reply set the store's time back

- **Bugs:** slow-reply-backdates
- **Status:** fixed
- **Tests:** `TestASlowReplyDoesNotSetTheStoresTimeBack` in `internal/store`
- **Cost:** A small step back of the store's clock is noticed only with the next prompt reply.
- **Found by:** The promise check, with seed 52.

## How it showed

A leader's clock was slow, and so were the store's replies. One snapshot was dated 2.1 s before it was sent. With a clock that was 5 s slow and replies that took 3 s, 5 of 24 were dated up to 4.4 s early. Nothing was lost.

## What caused it

Such a leader goes by the store's time. It took the `Date` of each reply for the time at which the reply arrived.

## How it was fixed

A reply that has taken over a second does not replace a later reading, if its delay explains the difference. The same case then dated none of 17 snapshots early.

## Limits

A node that has had [only slow replies](only-slow-replies-leave-the-stores-time-behind.md) since it started has no better reading.
