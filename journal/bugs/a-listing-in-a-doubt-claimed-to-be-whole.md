# A listing of holds in a doubt claimed to be whole

- **Status:** fixed
- **Tests:** `TestAListingOfHoldsInADoubtDoesNotClaimToBeWhole` and `TestBareCallsOutlastTheLossOfAllDisksWithNoOperator` in `test`
- **Cost:** None.

## How it showed

A model that tested cb26539d lost an answered pin with all disks. `ListHolds` then lacked the hold, and a retry of the pin got another result.

## The cause

A shard in doubt answered from its rows as if they had every hold.

## The fix

[Only a ticket holder](an-answered-hold-was-lost-without-a-ticket.md) can still lose an answer, and its receipt restores it. Until the doubt ends, `ListHolds` names the shard in `shards_in_doubt`, and `holds`, `fence` and `why` say that there may be more.

The reply does not name the holders that have yet to answer, as was first planned. A host may list its own holds, and must not learn other holders' IDs. `status` names them.

## What is left

A ticket holder that repeats a lost pin before it has presented the receipt can get another answer. The receipt then puts the first one back (B11), and the Go SDK shows its caller only that.

Refusing listings and unknown older tokens during a doubt would close this, but would deadlock. `fence` lists holds first, and the doubt waits for the fence. An agent lists its holds before it answers a roll call. Settling an `AddLayers` repeats a link's pin with an old token.
