# A namespace's deletion took checkpoints from their sandbox

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestACheckpointStaysWithItsDeletedSandboxUnlessItWasUndeletedSince` in `internal/tenancy/removal`

## How it showed

An upgraded node served `namespace delete` while a node of cb26539d led the shard. It put the sandbox in the trash, deleted two of its three checkpoints one by one, and failed on the head with `sandbox_head`.
An undeletion of the sandbox brought back only the head. By reading, the others would have gone for good after 30 minutes.

## The cause

Since 19a10f1b, a listed checkpoint whose sandbox turned out to be deleted was taken to outlive it, unless the listing said `sandbox_deleted`. A shard of cb26539d never says that.
By reading, neither does a new shard if the sandbox is deleted just after the listing.

## The fix

Such a checkpoint outlives its sandbox only if it was undeleted after that was deleted, as `LifespanOf` has it. The tester's script then brought back all three.
