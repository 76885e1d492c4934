# Another hold's end postponed a close

- **Bugs:** postponed-close
- **Status:** fixed
- **Tests:** `TestAnotherHoldsEndPostponesNoClose` in `internal/tenancy/retention`
- **Cost:** A shard that has been resumed has one more row.
- **Found by:** the tester of the fix for [a release that outlives its checkpoint](a-release-can-outlive-the-checkpoint-that-allowed-it.md), which caused it

## How it showed

A volume was closed, and another host at once opened an earlier snapshot. Just then, a third released a pin of a deleted snapshot's last layer. There had been no recovery.
In 7 of 10 tries, `prune --keep-last 1` kept the closed volume's checkpoint. Without that release, and before the fix, it kept none.

## What caused it

A volume counts as closed no earlier than the last resume, as read when the other shards have answered. That time shared its row with the last close by an unknown holder, which also grows when such a pin ends.

## How it was fixed

The time of the last resume has a row of its own. The simulator allows for that one more row when it looks for leaks.

A second engineer checked that change to the simulator. The bound has grown by exactly the new row, so a row for each close or each resume still breaks it.
