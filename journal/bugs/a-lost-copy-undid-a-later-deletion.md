# A lost copy undid a later deletion

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestANamelessCopyThatIsLostDoesNotUndoADeletion` in `internal/recoverer`
- **Cost:** If a snapshot's name was once moved to a copy, and that copy's shard is down while the snapshot is deleted, its layers stay until the next backup.
- **Found by:** The tester of the fix for a plain deletion during a squash.

## How it showed

A name was moved to a copy on another shard. The bucket lost the copy's object, the loss was accepted, and the name went back to the original.
Later the user deleted the original with `rm --named`, while the copy's shard was down. When that shard came back, so did the deleted snapshot.

## What caused it

[A plain deletion](a-plain-deletion-during-a-squash-left-no-reserve.md) counted a copy as named if a shard did not answer, and left a reserve that followed it. The loss of such a copy revives the original, however old that loss is.

## How it was fixed

A copy about which a shard does not answer is now only noted in the reserve, as it is when a rule deletes the original. The layers stay until a newer backup, and the snapshot comes back only if a name does.

The test and the tester's script failed without the fix, and pass with it. The case `ItsShardIsDown` of the first fix's test now leaves the name on the copy, and the new test takes the case in which it has none.

## Review of the changed test

Somebody who did not write the fix has read it. The old case demanded that the reserve follow a nameless copy whose shard is silent, which was this bug. The new test is as strict about what matters: the layers stay, and a name can bring the snapshot back.
`ItsShardIsDown` now shows that a named copy is followed without a word from its shard. Neither test had the name on a copy of the silent copy any more, so `TestANameOnACopyOfASilentCopyCanGoBackToTheDeletedOriginal` has.
