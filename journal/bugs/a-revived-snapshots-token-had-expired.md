# A revived snapshot's token had expired

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestATokenIsAnsweredWhileItsSnapshotMayComeBack` in `internal/catalog`
- **Cost:** A publish's record lasts as long as its snapshot's reserve. If an earlier version ends that reserve, the record may stay for good. It keeps no layer, and its answer is true.
- **Found by:** The tester of the fixes for revived writers, from a lead of a tester of the core.

## How it showed

A snapshot that was older than the token window was squashed while a node was down. A forced start lost the copy, and the recovery brought the original back.
A retry of its publish then got `token_expired`, which says that nothing is published by that token (promise 21). Within the window, the record was never at risk.

## What caused it

The record of an old token went with its snapshot's deletion, even if that left a reserve.

## How it was fixed

The record now stays until the reserve ends without a revival. A retry meanwhile is told that the snapshot is deleted. The test and the tester's script failed without the fix, and pass with it.

## Limits

A node of an earlier version still drops the record if it makes the reserve, or if the token leaves the window while it leads the shard.
