# A clone with the same identifiers fenced its original

- **Status:** fixed, except for a copy that cannot be told from a reboot
- **Tests:** `TestACloneWithTheSameIdentifiersFencesNoSilentOriginal` in `internal/agent`, `TestTheNumberOfTheLastHeartbeatOutlastsAFailover` in `internal/hosts`. What is left is now [an assumption](../losses-that-no-design-ends.md).
- **Cost:** An agent syncs eight bytes before each heartbeat. Shard 0 writes each agent's row every ten minutes. A state directory that was copied into place needs a fence by hand.
- **Found by:** A model that tested cb26539d.

## How it showed

A machine image had an idle host's state directory. Its clone started while the original could not reach the nodes, and fenced it after 11 s. The original's open volume gave `EIO`.

## What caused it

Equal identifiers and silence were taken for a reboot. Nothing told the state directory from a copy of it.

## How it was fixed

A life records its directory's inode and time of birth, which give away a copy of the files. For a copy of the whole disk, each heartbeat carries a number that was synced first. If the catalog has heard a higher one than the disk had, the original has run on. In both cases the agent leaves the fence to an operator.

The number alone was the first plan. It misses a copy that is less than one heartbeat older than the silence. A heartbeat waits at most 100 ms for the disk, so that a stuck disk gets no host powered off.
Shard 0 stores a number once its holder has missed two heartbeats, and otherwise every ten minutes. Storing each would make every heartbeat a commit.

Commands made the same mistake with the journals of an earlier boot, whose holds they release. A journal's name now has its directory too (`TestACopiedJournalIsNotFromAnEarlierBoot` in `internal/cli`). They send no heartbeats, so a copy of a whole disk, taken while a command runs, still passes.

## What is left

A copy of the whole disk that is newer than the last heartbeat which the catalog remembers, on a machine with the same UUID and cards, has exactly the state of a reboot.

No fix keeps both halves of the promise. Take a host that falls silent. In one history it has lost power, and boots again. In the other it is cut off, and such a copy of its disk boots.
The new agent reads the same bytes in both, and the nodes get the same messages for as long as the cut lasts. So whatever fences in the first history also fences in the second. A longer wait only needs a longer cut.

[Never fencing after a reboot](../../lab/alternatives/no-fence-after-a-reboot/README.md) was built. The clone's test then passed, and the three tests of a reboot's fence failed.
Every reboot would keep its holds until an operator came, since the fence agent spares a machine that has a later boot. Its ticket would also stop the deletion of all older layers after the next crash of a shard.
That would befall every fleet, whereas the loss needs two machines with one firmware UUID and the same network cards. So it was left out.

## Review

The counter was written by its path. While the state directory's disk was away, a heartbeat put a file into the empty mount point. The counter now keeps its directory open.
`TestAServerThatCannotStartWaitsWhileItsDiskIsRepaired` showed that in two runs, and in a bad way. Its cleanup unmapped a dirty file that no server served, which froze the whole test process and its timeout.
