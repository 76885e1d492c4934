# A failed scheduled checkpoint waited a whole interval

- **Bugs:** DL7
- **Status:** fixed
- **Found by:** A model, in a review of the design. Another reproduced it.
- **Tests:** `TestAFailedScheduledCheckpointIsTriedAgainWithinItsInterval`, `TestAScheduleIsRefusedLabelsThatNoSnapshotCanHave` in `internal/agent`
- **Cost:** A schedule that keeps failing tries at least every five minutes. Each try may pause its VM and upload its changes.

## How it showed

One turn of a daily schedule failed, and the volume stayed unsaved for another day although the cause had gone. A schedule with 33 labels was accepted, and every turn failed.

## Cause

The loop slept for its interval whatever the outcome. Only the shards knew the limits on labels.

## Fix

After a failure the wait is 2 s. It doubles up to five minutes, and is never longer than the interval. A fixed short wait was not chosen, since a refusal can last for days.

The limits are in `api.CheckLabels`, which a shard, a schedule and a suspension all use.
What depends on the cluster, such as a grant's own labels or a quota, still shows only in `agent status`, at the first turn.
