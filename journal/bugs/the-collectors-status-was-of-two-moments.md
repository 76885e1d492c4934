# The collector's status was of two moments

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheCollectorsStatusHidesNoPauseAfterACrash` in `test`
- **Cost:** None.
- **Found by:** The promise check.

## How it showed

Just after a crash of a majority, the promise check saw shards that had checked their ownership records and were not paused. The next answer showed the pause.

## What caused it

`GetCollector`, in `internal/server/routes.go`, reads the pause in one decision and the ownership state in a later one. The commit that checks the records and pauses the shard can come between the two.
If the node stalls there for the 3 s of the wait, a paused shard is shown as an owner that is running.

## How it was fixed

The decision that reads the pause also returns the shard's state, and the ownership is described from that. Swapping the two reads would only have made another answer possible that was never true.

## Limits

The counts of proposed and condemned layers take a scan, so they are read just before that decision. They can be a moment older than the other counts.

## Review

A second engineer read the change, and ran no new test. The pause and the ownership state come from one decision, and that state is not read after an error, when the decision may still be running.
