# A lost holder passed while shard 0 was down

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAHolderTakesNoFirstHoldUntilShard0HasKeptItsNumber` in `internal/recoverer`, `TestANodeThatStartsWithoutShardZeroCopiesTheListOfHosts` in `test`
- **Cost:** While shard 0 is down, a holder that no running node knows gets `unavailable` on the shards where it has no hold. That is one which registered in the half second before, or any if all nodes have restarted since. It was already so for hosts under TLS.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

Catalog and bucket were rolled back together, and lost a holder. That holder then took a hold on shard 1 while shard 0 was down. Shard 0 later gave its number to another host, whose fence ended that hold (promise 2).

## What caused it

A shard reminds shard 0 of a holder that its node's list lacks, [so that the number is skipped](ids-were-issued-again-after-a-rollback-of-everything.md). If shard 0 did not answer, it let the holder pass.

## How it was fixed

The call now waits for shard 0, since such a holder looks just like one that has only just registered. A holder that has a hold on the shard was checked before it got that, so running VMs go on.
Nodes without TLS now copy the list of hosts from each other while shard 0 is down, as those with TLS did. Otherwise one node's restart would have stopped every idle host.
The wait that is left breaks promise 37, and is [an open bug](an-idle-host-waits-for-shard-0-after-all-nodes-restart.md).

The helper `stopOnlyShardZero` now also works without TLS. Somebody who did not write the change found that its earlier tests, which use TLS, kill the same nodes and make the same checks.
