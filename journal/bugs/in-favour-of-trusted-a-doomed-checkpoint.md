# `in_favour_of` trusted a checkpoint whose sandbox was about to go

- **Status:** fixed
- **Tests:** `TestNothingGoesInFavourOfACheckpointWhoseSandboxGoesFirst`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention`
- **Cost:** A listing reads one more row for each checkpoint, and a snapshot has four more fields in the API.
- **Found by:** A model that tested cb26539d.

## How it showed

A lasting snapshot was deleted in favour of a checkpoint whose sandbox was in the trash, or expired 8 s later. Then both were gone.

## What caused it

The successor's shard read only the snapshot's own row. More widely, rules, `prune`, their dry runs, expiries and squashes each worked out for themselves how long a snapshot lasts, and each left out a case.

## How it was fixed

`catalog.LifespanOf` is now the one function that answers. `Lifespan.Outlasts` says whether a snapshot may go in favour of another, and `Lifespan.Spared` whether retention must leave it alone.
The decisions that delete call those. Listings and confirmations carry the lifespan, so selectors, dry runs and other shards call the same two. `only_if_intact` refuses a checkpoint of a deleted sandbox.

A model that shares no code with the catalog checks 100 random sequences of 200 steps: pushes, checkpoints, creations, deletions, undeletions, squashes, expiries, rules, `prune` and the dry runs.
It has no names, volumes, least times or faults, which other tests of the package cover.

## Options, wrong guesses and limits

- Reporting the earlier of the two expiries as the snapshot's own is simpler. But a rule ignores what has an expiry, so keep-last would stop in every sandbox that has one.
  A sandbox also outlives its expiry while it has a writer. So the two are compared apart, and checkpoints of one sandbox only by their own.
- A plain `GetSnapshot` does not show the sandbox's expiry. It would have to wait for the bucket whenever the sandbox has just changed.
- During an upgrade, the check is made only if the leaders of both shards are upgraded.
