# A further bucket that hangs only on writes holds up every answer

- **Bugs:** further-bucket-hangs-on-writes
- **Status:** fixed
- **Tests:** `TestAFurtherBucketThatTakesNoWritesIsSentNoMoreRecords` in `test`, `TestABucketThatHangsGetsOnlyItsShareOfARoundsTime` in `internal/store`
- **Cost:** After a failed write, seals and deletions also wait for the node's next probe of the bucket, about 2 s.
- **Found by:** A model that tested [rule G23](a-further-bucket-stopped-every-shard.md).

## How it showed

The second of two buckets answered reads, and let each PUT hang. Pins then took 10 s or more. One caller got 7 in 40 s, and 8 in a second run. It got 634 with no fault, and 474 if reads hung too.

## What caused it

The task that watches the bucket only read it, and then asked for a whole round. That round runs in the task that writes the heads, and one bucket could take the time of all.

## How it was fixed

The watcher also waits until the node's monitor has got an answer to a write. That alone gave 156 pins, with one wait of 10 s under each of two leaders. With sixteen buckets it would be 80 s, so each bucket now has only its own 5 s.

Each leader still waits once, and the shard may move once to each node that has not yet noticed. Writing the further records in a task of their own would end that too, and was not tried.
The monitor writes to another key, so a bucket that hangs only for the record's key still holds up each round.
