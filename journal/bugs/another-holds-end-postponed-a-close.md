# Another hold's end postponed a close

- **Bugs:** postponed-close
- **Status:** open
- **Tests:** `TestAnotherHoldsEndPostponesNoClose` in `internal/tenancy/retention`
- **Cost:** Nothing is lost. `--keep-last` keeps a closed volume's last checkpoints until its sandbox is next opened.
- **Found by:** the tester of the fix for [a release that outlives its checkpoint](a-release-can-outlive-the-checkpoint-that-allowed-it.md), which caused it

## How it showed

A volume was closed, and another host at once opened an earlier snapshot. Just then, a third released a pin of a deleted snapshot's last layer. There had been no recovery.
In 7 of 10 tries, `prune --keep-last 1` kept the closed volume's checkpoint. Without that release, and before the fix, it kept none.

## What caused it

A volume counts as closed no earlier than the last resume, as read when the other shards have answered. That time shared its row with the last close by an unknown holder, which also grows when such a pin ends.

## Why it is open

A row of its own for the resume makes the test pass. The simulator counts those rows, so its check must change too, and there was no time left to review that. The fix that caused this stays, because the bug before it lost data.
