# A slow shard had live holds replaced and released

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAHoldThatIsOnlyUnconfirmedStays` in `client`, `TestAttachReplacesALostHoldBeforeDeletionResumes` in `test`
- **Cost:** `GetHold`'s reply has the new field `lost`. With nodes of the previous version, a `Hold` does not replace itself.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A shard was too late for each renewal, but granted pins. The Go SDK replaced a live hold at every renewal, and released the old one. A second process that read through that hold's ID, such as `attach HOLD`, would have lost its disk.

## What caused it

The new code that replaces lost holds took two unconfirmed renewals, with an answer to another call between them, as proof of a loss. An overloaded shard, or one that changes its leader twice, gives the same answers.

## How it was fixed

The node now says when the shard itself has answered that it has gone back in time and lacks the hold. The SDK acts only on that, and its guesswork is gone.

## Review

A second engineer read where `lost` can come from. The shard's answer waits for its commit, so a deposed leader cannot give it, and a history that does not own the bucket fails before it looks for the hold.
While deletion is paused, a hold that somebody else has released looks lost too, and is replaced. That errs on the side of keeping data, and a fenced holder is still refused.
