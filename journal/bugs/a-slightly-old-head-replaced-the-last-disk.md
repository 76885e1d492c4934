# A head that lacks only the last publish replaces the last good disk

- **Bugs:** slightly-old-head
- **Status:** fixed
- **Tests:** `TestAHeadThatLacksOnlyTheLastPublishDoesNotReplaceTheLastDisk` in `test`
- **Cost:** With two replicas, or several and `wait_for_store = "always"`, one more commit before the answers to each write of the head.
- **Found by:** A model that tested cb26539d.

## How it showed

The nodes crashed just after a push, two stayed dead, and the head went back by half a second. `recover` loaded it in place of the third disk, and reported success. The snapshot was gone.

## What caused it

[The guard](an-old-head-replaced-the-last-disk.md) looked on the disk for a later record that the witnesses had confirmed. A head that is written only for an answer is never confirmed in that way.

## How it was fixed

The disk already has the exact fact. The shipped counter is committed before any answer that has waited for a head leaves (W3), and each head has the counter of its own time.
A node now refuses to load a head whose counter is below what its disk knows to have been shipped.

A shard whose answers all wait used to leave that commit to its next answer. It still does if it has one copy, since no recovery replaces such a disk while it can be read.

| Option | What became of it |
|---|---|
| Refuse if the disk has any write beyond the head | Every crash under load leaves such writes, which nobody was told of. It would refuse most recoveries. |
| Add the disk's entries to the head before loading it | Not built. After a restart a replica does not know which of its last entries were committed, so it would gain nothing over the counter, and it would change the protocol. |
| **Compare the counters** | Chosen. It refuses only if the bucket has certainly gone back. |

## What is left

A follower that was behind may have the publish, and not yet the commit that notes its head. If only that disk survives and the store also takes the head back, nothing shows that the publish was confirmed. The disk is then kept as a given-up replica.
