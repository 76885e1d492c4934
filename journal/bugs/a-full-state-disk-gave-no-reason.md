# A full state disk gave no reason

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestCallsThatFindTheStateDiskFullCanBeRepeated` in `internal/agent`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

With its state disk full, the agent answered `OpenVolume`, `CreateVolume` and `CheckpointVolume` with an error that had no reason. A caller could not tell that it may try again.

## What caused it

The agent had no reason for the operating system's errors.

## How it was fixed

A full disk or an exhausted disk quota gives `unavailable`, with the advice to make room and repeat the call. That reason also leaves the outcome open,
which is right for a checkpoint that was published before the disk filled.

## Review

A second engineer checked by reading that a volume which a full disk has damaged is not reported as `unavailable`.
If the disk fills just after a grant has made its hold, that hold is released, and the repeat says to ask for another grant. The guide now mentions that.
