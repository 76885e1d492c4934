# A stall made retention pause four times as long

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAStallDoesNotLengthenThePauseAfterAPass` in `internal/tenancy/retention`
- **Cost:** Only listing is now followed by a pause, so retention's checks and deletions may take a larger share of the cluster's time.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

`RetentionWhileLeadersDie` timed out on both engines on an overloaded machine. The logs showed no failing pass in that minute, so retention was either slow or pausing.
That run was not reproduced. The test above shows the pause by itself.

## What caused it

After a pass, a worker paused for four times as long as the pass had taken, to bound the cost of listing large namespaces. That counted all the time that it had spent waiting, for a new leader or for a slow store.
So a pass that was held up for 15 s stopped the shard's rules for another minute, and one that met an outage stopped them for up to an hour after it.

## How it was fixed

Only the time of the listings counts, and at most a millisecond for each snapshot of a page.

## Review

A second engineer read the accounting for pages that fail, stall or are filtered, and for a namespace that is listed in parts, and found no fault.
A stall in a full page still counts for up to a second, and so adds at most four to the pause.
