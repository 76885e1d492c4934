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

Refusing listings during a doubt would deadlock. `fence` lists holds first, and the doubt waits for the fence. An agent lists its holds before it answers a roll call.
The retry has [a fix of its own](a-lost-pins-duplicate-got-another-answer.md).
