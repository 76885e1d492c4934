# Reading successors could go on without end

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASquashOfANamedSnapshotReadsItsCopyOnce`, `TestARuleReadsNothingForASnapshotThatHasAName`, `TestNoCopyIsReadThatCanReplaceNothing` and `TestASnapshotOfAnotherNamespaceSavesNoReading` in `internal/tenancy/retention`, `TestOneCallLeavesStreamsForOthers` in `internal/store`, `TestOnlyWhoMayDeleteCanHaveANodeReadAChain` in `internal/server/auth`
- **Cost:** A rule asks shard 0 about the names of each batch that is due, one call reads at most 64 objects at once, and `only_if_intact` of `GetSnapshot` needs the right to delete.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Since [successors are read in full](unnoticed-damage-displaces-a-good-snapshot.md):

- A squash of a snapshot that had ever had a name never finished, if its copy took longer than one call to read.
- With one old snapshot that had a name, a rule read all that the newest added to it, at every pass.
- One tenant's check could take all of a node's streams, so that others' seals waited. A host, or a user who could only read a namespace, could start such checks within that namespace's share.
- How much a node read showed whether a snapshot in `instead_of` was a relative, even one of another tenant.

## What caused it

Deleting a snapshot that has had a name takes two decisions, and each began a new reading, so no call got through both. Names were looked at only after the reading.
And the limits and rights were still those of a check that read 4 KiB of each object.

## How it was fixed

A request reads its copy once, and asks only the copy's catalog again before the second decision. A rule leaves out the snapshots that have names before it reads anything.
One call gets at most half of the streams, and a namespace's share counts objects. Only those who may delete can ask for the check, and a snapshot of another namespace saves no reading.

## Limits

While a deletion is put off for another reason, such as a paused shard or a damaged successor, each pass reads the successor again. A tenant can keep half of a node's streams busy with its own layers.

## Review

A second engineer found that `replaced_by` still let a user have another tenant's chain read, within that tenant's share: any that they could read, and any at all if the snapshot to be replaced was deleted already.
A node now reads nothing for a deleted snapshot, and refuses a copy in another namespace before it reads. `TestNoCopyIsReadThatCanReplaceNothing` was seen to fail in both ways.
The handling of names and the limits on streams were only read, and no fault was found there.
