# A lost release brought a hold back

- **Status:** fixed
- **Tests:** `TestOnlyATicketHolderIsAnsweredEarly` and `TestAnUnwantedPinIsEarlyOnlyWhileItsHoldLives` in `internal/shard`, `TestBareCallsOutlastTheLossOfAllDisksWithNoOperator` in `test`
- **Cost:** A release with no ticket waits for a write to the bucket. In an outage it takes effect, but is not confirmed.

## How it showed

A model that tested cb26539d released a hold with a bare call, destroyed all disks, and ran `recover`. The hold was listed again, and nobody would release it. Likewise, a lost `AddLayers` and a late copy of it made a second hold.

## The cause

`Release` was early for every caller that did not set `durable`, even under `wait_for_store = "others"`. So was the answer that a hold had ended. Only a ticket holder repeats a release until it is shipped.

## The fix

Both now follow [the rule for callers with no ticket](an-answered-hold-was-lost-without-a-ticket.md). The model `tail` leaks without it (`releaseAnsweredEarly`).
A release does not check its ticket's signature, which would cost a hash on a hot path. A caller who sends a false one risks only that its release must be repeated.
