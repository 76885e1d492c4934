# A repeated prune of a large family called its own deletions spared

- **Status:** fixed
- **Tests:** `TestARepeatedPruneOfALargeFamilyCallsNoDeletedSnapshotSpared` in `internal/tenancy/retention`
- **Cost:** With `only`, a snapshot that memory did not suffice to judge is `spared`, and only the dry run says `incomplete`.
- **Found by:** A model that tested the fix of [large families](a-large-family-was-never-cleaned.md).

## How it showed

A family was too large to judge whole, and the reply to a prune was lost. The repeat reported the snapshots that the first try had deleted as `spared`. This showed in the test alone. On real processes it takes over 45,000 writers, and that run did not finish within 450 s on a loaded machine.

## What caused it

The SDKs and the command line call a snapshot of `only` gone if the reply lacks it, unless the reply is `incomplete`. That flag used to mean that the listing was cut short. The fix set it for a lack of memory too, when every snapshot has been listed.

## How it was fixed

With `only`, the flag again means just that the listing ran out of time. This also serves clients of the last release. Having each SDK look up the missing snapshots was not built. That would also settle a repeat which runs out of time.

## A repeat that ran out of time

That still called the first try's deletions `spared`. With `only`, the node now looks up those that it had no time to judge, and lists the ones that are still there as `spared`. Its reply is then never `incomplete`, and what it lacks is gone.
This is one change for all three SDKs. It costs one more look-up of up to 10,000 snapshots after the 40 s. `TestARepeatedPruneThatRunsOutOfTimeCallsNoDeletedSnapshotSpared` shows it, but not on real processes.
