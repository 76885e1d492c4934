# Two kinds of stale host displaced their successor

- **Bugs:** stale-old-agent, fast-late-publish
- **Status:** fixed
- **Tests:** `TestAStaleAgentOfThePreviousVersionDisplacesNothing`, `TestAgentsOfThePreviousVersionEachKeepTheirLastCheckpoint` and `TestALatePublishFromAFastClockDisplacesNothing` in `internal/tenancy/retention`, `TestAnAgentOfThePreviousVersionDoesNotBeginAgainWithANewHold`, `TestTwoVolumesOfAnAgentOfThePreviousVersionAreTwoWriters`, `TestASlightlyFastClockDisplacesNothing` and `TestRetentionWithAFastHostWhoseBeginningsAreConfirmed` there too, `TestAFastClockThatNoTokenShowsDisplacesNothing` in `volume`, `TestAHostAndANodeWithOneFastClockDoNotBeginLate` in `test`
- **Cost:** A push and the opening or creation of a volume make one more call, `Publish` has one more field, a hold's row two and a snapshot's one, every publish reads its hold, and one that gives no beginning also writes it, asks the shard of a foreign parent (for up to 2 s more if shards hang), and displaces fewer of other writers' snapshots.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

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
- That alone would keep all of such a volume's checkpoints. So the snapshots that are made under one hold, and those made from them, have one writer, and each displaces those that were published before its `AddLayers`.
  One writer for the whole holder was tried. The order was then not transitive, and the simulation caught a dry run that disagreed with the pass.
- A hold records how far its token was in the future. A publish is corrected by that lead if it is more than its own token shows.

The oracle of retention's simulation let a child with no beginning displace everything before its `AddLayers`, and demanded that it does, which is the first bug.
It now has the new order, both for what must stay and for what must go.

Four narrower cases were fixed later.

- A fast clock went unseen if both `AddLayers` and `Publish` were late, or if it was set right after the opening. No correction afterwards can see that.
  So a push or a volume now asks a node for the time before it begins (`Client.Begin`), takes the earlier of that and its own, and says so with `began_confirmed`.
  Such a beginning is never corrected. The corrections remain only for callers that do not ask.
- For those, a lead of less than a second now counts too.
- An agent of the previous version began again when it lost its hold or got a new holder. It then pins a layer, and not a snapshot. So a pin of a layer
  now takes the beginning of that layer's snapshot, or counts as long ago if there is none.
- Two volumes that such an agent had opened from one snapshot had one beginning, and so one writer. A writer is now named after the hold with which it began, and each snapshot hands that name on to the next.
  If a holder has several holds on the parent, nothing says whose the checkpoint is, so it begins a new writer.

[A stale host that looks like a rollback](a-stale-host-that-opens-again-looks-like-a-rollback.md) is an open bug.

## Limits

- A caller that states its beginning by its own clock is believed, less the lead that its tokens show. So is a volume that was opened before `began_confirmed` existed.
- A caller that gives no beginning, and holds the parent more than once or shares it with hundreds of holds, displaces none of its earlier snapshots on that parent. They stay until a later writer displaces them.
- So does such a caller whose last snapshot is deleted before its next: that one begins a new writer.
- If a host and the node that it asks share a fast clock, the beginning can be late by the 2 s to which the store's time is known. If the store's clock is slow, writers displace fewer.
- A volume that is created while no node answers for 2 s displaces only its own checkpoints. One that asks a slow node displaces fewer.

## Review

A second engineer read the change, and found no snapshot that it deletes and the earlier order kept, and no row of format 8 that it misreads.
A lookup that fails errs towards keeping: the volume then counts as a new writer that began long ago, so `--keep-last 1` leaves two of its checkpoints until the sandbox is opened again.
The lookups of the holds each had their own 2 s, and now share them. The lookup of `follows` has 2 s more.
A third saw the tests of two volumes and of a rule on an old node fail without their fixes. `Client.Begin` trusted one clock if the host asked a node on its own machine, and such a beginning is never corrected.
A node now answers with the store's time if that is clearly earlier.
