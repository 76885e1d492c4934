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

## What is left

If both the old leader's clock and the holder's were ahead by more than the time between the crash and the doubt, the duplicate passes for new. The receipt then still puts the first answer back.
