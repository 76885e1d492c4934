# Containers shared the holder of their commands

- **Status:** fixed
- **Tests:** `TestContainersOfOneMachineShareNoHolder` and `TestShortLivedContainersDoNotUseUpTheQuotaOfHoldersForGood` in `test`
- **Cost:** Each new state directory registers a holder. With the default quota, one credential can start 500 new containers, and after those 500 an hour, each of which ends with a fence.
- **Found by:** A model that tested cb26539d.

## How it showed

One container ran `attach`, and another with the same API key was killed in a push. The fence that the guide advises for the second deleted the layer under the first.

## What caused it

Commands registered under the credential's name and the kernel's boot ID. Containers have both in common. The same was true of a host's certificate, and of containers with the host's name.

## How it was fixed

A holder's boot ID is now an `ids.Life`: the boot, the state directory and a number. The directory is named by the hostname, and by its inode and time of birth, which no copy in an image has. An API key's host also has the hostname.

That alone would have stopped a key for good after 1,000 containers, because a holder counts against the quota until it is fenced. So these holders take only half of the quota. Beyond it, a run registers its own, and fences that if it ends with no holds.

These lost on paper. Fencing after every command costs a call to every shard. Fencing others' empty holders races with their pins. Going back to a shared holder brings the loss back.
