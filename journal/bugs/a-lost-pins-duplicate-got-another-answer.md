# The duplicate of a lost pin got another answer

- **Status:** fixed
- **Tests:** `TestADuplicateOfALostPinGetsNoOtherAnswer` in `test`
- **Cost:** On the bare API and with an earlier agent, a pin with a ticket that spans a crash waits until that ticket has answered the roll call, which needs shard 0. Such a caller's pins also wait for the bucket if its clock is 0.5 s ahead.
- **Found by:** A model that tested cb26539d.

## How it showed

A recovery lost a ticket holder's early pin. A duplicate that came before the receipt got a second hold, or `snapshot_deleted`. The promise check excused that.

## The cause

A token with no record counted as new, although a shard in doubt may have lost the record.

## The fix

Such a pin gets `unavailable` until its receipt has restored the record, or its ticket has answered the roll call and so has no more receipts (H5). The check has no such excuse any more.

The rule is narrow, because wider ones would stop hosts:

- Refusing all unknown older tokens would deadlock. Settling an `AddLayers` repeats a link's pin with an old token. A link has no ticket.
- Waiting for the end of the doubt would let one dead host stop the others' pins. So the shard asks shard 0 about the one ticket.
- Tokens may be five minutes ahead, so every pin of the doubt's first five minutes would count as old. Instead, a pin whose token is ahead is not answered early.
- The Go SDK already compares each answer with its receipts, and never shows the second. It sets `checks_receipts`, so agents' pins wait for nothing new.

## Two fast clocks

If both the old leader's clock and the holder's were ahead, the pin was early, and its duplicate passed for new. With both a minute ahead, `TestTwoFastClocksGetALostPinNoOtherAnswer` got two holds for one token.

The two leaders had judged by two clocks. Now both also use the store's. A pin is early only if its token is older than the earliest time, by that clock, at which a doubt could begin: half a second after the lease ends, less the second that a reading may lack.
So only a store whose clock goes back can still mislead them. The cost: where the store's clock is a second or more behind a holder's, its pins wait for the bucket, unless it sets `checks_receipts`.

Two rules with no clock were not built. Refusing every unknown token until its ticket has answered would make earlier agents' new pins need shard 0. Shipping a bound on the tokens' dates would make the first pin after each idle spell wait for the bucket.
