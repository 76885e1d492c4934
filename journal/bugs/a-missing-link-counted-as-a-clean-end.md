# A missing link counted as a clean end

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAKilledServerOfAnEarlierReleaseRefusesCheckpoints` and `TestAnUpgradeWithoutResendsNeedsNoInode` in `internal/agent`
- **Cost:** Before Linux 6.9, an upgrade under a live mount from a release without the link counts as a kill, so each open volume needs one checkpoint with `accept_loss`. Later upgrades and newer kernels are not affected.
- **Found by:** the tester of the fix for mapped stores on old kernels

## How it showed

With `--no-resend`, a server of an earlier release was killed during a writeback, and the new program succeeded it. The next checkpoint was confirmed, and lacked up to 1,024 pages.
Also, after an upgrade on a state disk with no free inode, no server could start, and all reads waited.

## What caused it

A server assumed that the last one had answered all its requests unless it found the link `undrained`. An earlier release never made that link, and a new server could not safely start without making it.

## How it was fixed

Without resends, only the link `drained` now shows a clean end, so a failure to make a link is safe. It lies where an earlier release removes it, so it cannot outlast a rollback.
