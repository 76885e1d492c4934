# A fenced holder's hold came back while deletion was paused

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFencedHoldIsNotTakenForALostOne` in `test`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A holder was fenced, and later all nodes crashed. During the pause after that unclean stop, the host registered another holder, and pinned the chain again on its old proof, with no grant.
The shard also called the fenced hold lost, which tells a `Hold` that was opened by its ID to do just that.

## What caused it

Until deletion resumed, every hold that had no row counted as [lost](a-lost-hold-was-not-taken-again.md). Only the new holder was checked for a fence.

## How it was fixed

A fence ends a holder's holds, whether or not the shard has lost them. So a hold of a fenced holder counts as released, both for a renewal and for a pin on its proof (`mayHaveLost` in `internal/catalog/renew.go`).

## Review

A second engineer read both uses of `mayHaveLost`, for a fence that a shard has lost, a failed read, and a proof of another shard's hold, and found no way round the fence. That was by reading only.
A fence that is lost in an unclean stop counts again only once the rounds have delivered it, which is part of [the open bug of lost commits](all-disks-of-a-replicated-shard-go-back.md).
