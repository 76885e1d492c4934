# Two kinds of stale host displaced their successor

- **Bugs:** stale-old-agent, fast-late-publish
- **Status:** fixed
- **Tests:** `TestAStaleAgentOfThePreviousVersionDisplacesNothing`, `TestAgentsOfThePreviousVersionEachKeepTheirLastCheckpoint` and `TestALatePublishFromAFastClockDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** A hold's row has two more fields and a snapshot's one, every publish reads its hold, and one that gives no beginning also writes it, asks the shard of a foreign parent (for up to 6 s if shards hang), and displaces fewer of other writers' snapshots.

## How it showed

A sandbox moves, and its new host confirms a checkpoint. `--keep-last` deleted that in favour of the old host's data in two cases that [the fix for late publishes](a-late-publish-outranked-confirmed-checkpoints.md) had left:

- The old host runs an agent of the previous version, and goes on checkpointing.
- The old host's clock is fast, it opened the sandbox less than that lead before the new host's checkpoint, and its publish is late by about as much or more.

## What caused it

The previous agent names no writer, so each of its checkpoints counted as a new writer. And a writer's beginning is by its host's clock, whose lead a node saw only in a publish that was prompt.

## How it was fixed

A node cannot refuse the previous agent, whose requests look like those of any caller of the plain API. It goes by the holds instead (`internal/catalog/policy/origin.go`).

- A volume holds its base from its opening on. So a publish that gives no beginning gets the time of its holder's hold on the parent, or on the layer
  that it follows after a merge. It records that time in the hold on its head, where the next checkpoint finds it. If the hold cannot be looked up, the writer counts as having begun long ago.
- That alone would keep all of such a volume's checkpoints. So a holder's snapshots with one such beginning have one writer, and each displaces those that were published before its `AddLayers`.
  One writer for the whole holder was tried. The order was then not transitive, and the simulation caught a dry run that disagreed with the pass.
- A hold records how far its token was in the future. A publish is corrected by that lead if it is more than its own token shows.

The oracle of retention's simulation let a child with no beginning displace everything before its `AddLayers`, and demanded that it does, which is the first bug.
It now has the new order, both for what must stay and for what must go.

## What is left

- An agent of the previous version begins again if it loses its holds or gets a new holder, and volumes that it opens from one snapshot may count as one writer.
- A fast clock goes unseen if both `AddLayers` and `Publish` are late, if it is set right after the opening, or if it is fast by less than a second.

## Review

A second engineer read the change, and found no snapshot that it deletes and the earlier order kept, and no row of format 8 that it misreads.
A lookup that fails errs towards keeping: the volume then counts as a new writer that began long ago, so `--keep-last 1` leaves two of its checkpoints until the sandbox is opened again.
Each lookup has its own 2 s, so a publish that gives no beginning can wait 6 s if the shard of both its parent and the layer that it follows hangs.
