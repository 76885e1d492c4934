# The collector's status was of two moments

- **Bugs:** torn-collector-status
- **Status:** open
- **Tests:** `TestTheCollectorsStatusHidesNoPauseAfterACrash` in `test`
- **Cost:** A wrong answer, for a moment. Nothing is lost.

## How it showed

Just after a crash of a majority, the promise check saw shards that had checked their ownership records and were not paused. The next answer showed the pause.

## What caused it

`GetCollector`, in `internal/server/routes.go`, reads the pause in one decision and the ownership state in a later one. The commit that checks the records and pauses the shard can come between the two.
If the node stalls there for the 3 s of the wait, a paused shard is shown as an owner that is running.

## What is left

All of it. No fix has been tried. It should be enough to read the ownership state first.
