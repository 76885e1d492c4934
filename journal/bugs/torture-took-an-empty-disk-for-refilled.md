# The torture test took an empty disk for refilled

- **Bugs:** torture-miscounts-damage
- **Status:** fixed
- **Tests:** Shape 10 of `make torture`, which showed it once.
- **Cost:** None. The product is unchanged.
- **Found by:** The torture test.

## How it showed

Two of a shard's three disks were emptied four seconds apart, before the first had been refilled. Two shards then waited for `force-start`, as the guarantees say they must. The test forces the start in that case.
This time it did not, and reported that the cluster had not recovered. Its record shows no loss, but it never reached the final audit.

## What caused it

The test had counted the first disk as refilled, although that node's log shows that it had started no replica of those shards. It asks the node whether it is ready for each shard that it lists.
By our reading, the node had just started, and did not list them yet. The answer itself was not recorded.

## How it was fixed

A node counts as refilled only once it lists every shard. The faults, the limits and the rules are unchanged, and the test still forces only a shard that asks for it after half its disks were damaged.
No test fails reliably without the change.

## Review

A second engineer confirmed the cause: an empty node first lists only shard 0, with the founders as its voters, and this node was no founder. They found the test as strict.
An old disk can still give complete lists that leave the node out. That could cause the same false failure, but never a false pass.
