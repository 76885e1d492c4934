# A count of holds missed the requests that were under way

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACountDoesNotMissTheRequestsThatAreUnderWay` in `internal/shard`, `TestTheft` in `test`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

On a busy machine, `TestTheft/holds_without_end` sometimes waited in vain for a pin after a release.

## What caused it

When a caller's tally reached its limit, it was replaced by a count of the committed holds. Requests that had been admitted and not yet committed were in neither, so the host ended a few holds over its limit, and one release made no room.

## How it was fixed

The tally keeps the size of the undecided requests, and adds it to each count.

## Review

A second engineer read the change, and checked that the changed test of the limit keeps all its assertions. No fault was found, and no new test was tried.
