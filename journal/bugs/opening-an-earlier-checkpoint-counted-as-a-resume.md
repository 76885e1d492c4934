# Opening an earlier checkpoint counted as a resume

- **Bugs:** resume-from-earlier
- **Status:** fixed
- **Tests:** `TestAHostThatOpensAnEarlierCheckpointDisplacesNothing` and `TestAHostThatOpensACopyOfTheLastCheckpointDisplacesIt` in `internal/tenancy/retention`
- **Cost:** One field in a listing and in a copy's reference to its head; if a host that was taken for dead makes another checkpoint, the one from which its sandbox was resumed may stay until that host is fenced.
- **Found by:** a tester of the core

## How it showed

A volume was open, with two checkpoints. Another host opened the earlier one and made two of its own. `--keep-last 2` then deleted the earlier one, although an open volume keeps its last two.

## What caused it

A volume that began from any snapshot displaced that snapshot. That was meant for a squash's copy of the last checkpoint, whose head is not the one that its writer published.
And if the shard on which a writer was open did not answer, each of its checkpoints elsewhere passed for the last.

## How it was fixed

A copy remembers the head that its writer published (`original_head`), also through further squashes. Only a volume that begins from the writer's last checkpoint, or from a copy of that, resumes it.
While it is not known which one is an open writer's last, none does.
