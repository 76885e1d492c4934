# A refused deletion loses a name over its quota

- **Bugs:** refused-rm-over-quota
- **Status:** fixed
- **Tests:** `TestADeletionThatIsRefusedAtTheLastMomentLeavesTheNames` in `test`, `TestTrash` in `lab/sim`
- **Cost:** While a snapshot's shard is down, a deletion that has begun keeps its names away.
- **Found by:** The tester of the fix for a refused `rm`.

## How it showed

An administrator had lowered a namespace's quota below the names that it had. `rm --named` removed the names that its caller could see, was refused because of one that she could not, and could not put them all back.

## What caused it

`rm` removes names first, and setting one again counts as a new name.

## The first fix

`rm` and `prune --named` now list the snapshot's names once more just before they remove any, and stop if there is another. A node tells a caller who may delete the snapshot that it has left one out.
The refusal would have told her as much. So the case that first showed the bug is fixed, and so is a name that is added while the command asks for confirmation.
Somebody who did not write the fix found the test of that case stricter than before: it has the same setup, and also demands the exit code, and that `prune` spares the snapshot.

## What that left

A refusal that cannot be foreseen still comes after the names have gone: the snapshot gets another name or is squashed in that moment, or one that `prune` keeps in its place is deleted.
The names then cannot go back if the namespace is over its quota, or if the command is killed just then. The user had agreed to lose both the names and the snapshot.

Letting a name back past the quota would break the promise that names never pass it, and refusing the deletion would break the promise that a quota refuses none.
Not tried: shard 0 could hide the names until the snapshot's shard has decided. That needs a new row, and a new step in recovery.

## The second fix

The steps [moved to shard 0](../trash.md#deleting-a-snapshot-with-its-names). It finishes them if the command is killed, and keeps the names' room in the quota until then.
