# An idle host waits for shard 0 after all nodes restart

- **Bugs:** idle-host-waits-for-shard-0, new-host-waits-for-shard-0
- **Status:** fixed
- **Tests:** `TestAnIdleHostIsServedAfterAllNodesRestartWithoutShardZero` in `test`, `TestAHostThatHasJustRegisteredIsServedWithoutShardZero` in `test`
- **Cost:** Nothing is lost. The host gets `unavailable` on the shards where it has no hold, until shard 0 is back.
- **Found by:** The tester of the fix for a lost holder that passed while shard 0 was down.

## How it showed

All five nodes of a cluster without TLS were killed, and three came back, with shard 1 and without shard 0. A host that had a hold on shard 1 was served.
One that had none got `unavailable` for `Pin` and for `tidemark restore`, although a shard that is down should leave the others serving (promise 37).
Both were served before [that fix](a-lost-holder-passed-while-shard-0-was-down.md), and both are if the nodes restart one at a time. Under TLS it has always been so.

## What caused it

A holder that is on no node's list of hosts waits for shard 0, and the lists are only in memory. So does one that registered in the half second before shard 0 went down.
Without TLS, nodes of an earlier version do not share their lists.

## Why the fix stays

The bug that it ended was worse. That one was much rarer, but it ended a running VM's holds, and so could lose its layers. This one is a refusal that can be retried, and it ends by itself.

## What is left

A shard cannot tell such a holder from one that a rollback has lost. Two ways out were weighed, and neither was built:

- Each node could keep its list in a file. A file that is newer than a rolled-back shard 0 would let a lost holder pass again, and a new holder would still be missing.
- The holder could pass if fences, listings and releases all went by its tag as well as its number. That changes the rows of fences and the calls between shards.

## How it was fixed

The first way was built after all. The file is in the node's directory, so it goes back in time with the node's replicas. It counts only until shard 0 has answered, and no other node copies it.
So it can be wrong only where the list of a node that has run all along would be.

A holder that had registered in the half second before shard 0 went down still waited, since nodes only polled for the list. Now shard 0's leader has `replicas` other nodes fetch the list before it answers.
That costs a registration two more round trips, or up to 1 s beside a node that has just frozen. A cluster with no more nodes than replicas skips it, because its shards go down together.

A signed registration was proposed instead. But a holder's ID is signed already, and a signature cannot show that no rollback has given its number to another host.
