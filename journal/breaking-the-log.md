# Trying to break the log, once the rounds had gone

The pause, the rounds, reserves, the takeover and the idle shard's writes were deleted on one day. A model that had written none of it then read the code against [the rules](../docs/internals/log.md).
Each suspicion got a test in process, which failed before its fix. None was reproduced on real processes.

## What it found

| Fault | Effect | Fix | Cost |
|---|---|---|---|
| A leader of the last release pins a link on an upgraded shard. It cannot set `durable`, and the migration admits others, so the hold was early. | It takes the link for firm, and publishes. A recovery of the parent's shard loses the hold, and no round restores it. The snapshot's ancestors are deleted. | The request now says `may_be_early`, so silence means waiting. | During an upgrade, a new link from an old leader waits for the bucket. |
| A shard copied quotas, rules and times in the trash as housekeeping, which an idle shard ships only at 1 MiB. | After a recovery it went by the earlier setting until shard 0 answered. It could purge what an acknowledged setting kept in the trash. | A changed copy raises the watermark, and the setting's answer waits for it. | One write on each shard for each setting. `namespace get --fresh` fails while a shard cannot ship its decisions. |
| The question was only in the first bucket. | A copy of the disks and of that bucket, which shared a further bucket, was not heard by an idle original. It took that bucket over, and could delete there. | Every bucket has a question. | Each node reads each bucket once a second. |
| The fence agent ran after a commit, which proves only that a node leads its own group. | Nodes that a recovery had left out, and that could not reach the bucket, powered off the hosts that used the recovered cluster, if most hosts were still theirs. | Shard 0 writes its head first. | The agent does not run during an outage, in which no fence is delivered anyway. |
| An anchor dropped a pointer, or refused a creation, by a horizon that was not shipped. | After a recovery, a late creation made a sandbox that had been refused, or that no name led to. | Both answers wait for their own commit. | A write for each. |
| Shard 0 told other shards of a time in the trash before it was shipped. | They could purge by a setting that a recovery then undid. | It has the stamp of quotas and rules. | None. |

The first lesson is that a field which an older sender leaves out must mean the safe thing. The second is that each use of housekeeping needs the question of who acts on it.

## A squash during an upgrade

The last release promised to keep the original of a squash, once its name had moved, until a backup had the copy. Shard 0 told the original's shard of the move, and an upgraded shard 0 does not.
So an old leader makes no reserve if anything but the squash deletes that original. If the copy's shard then loses all its disks before it has a base, the name has nothing to restore. That promise was lost.

| Option | Why not |
|---|---|
| Go on telling the original's shard | It brings back a step of naming, only for the last release. |
| Refuse to delete any snapshot that has had a name until all shards have bases | Users' deletions would fail during every upgrade. |
| **Rules and expiry spare such snapshots until then** | Chosen, because only those delete with nobody asking. |

What is left needs a squash during the upgrade, which the changelog advises against, an `rm` or `prune` of its original before the squash ends, and the loss of those disks.

## What it left

- `gc resume` has no token. A copy of that request which arrives after a second unclean stop vouches for that one too, as it did before. Only callers with no ticket depend on that word.
  It was closed afterwards. Each pause, alarm and unclean stop now takes a serial, and a resume must name the last. A count of resumes would not stop a first copy that comes late.
  A second reading found that another alarm, and a migrated pause, kept their versions. Both are mended. The command takes the version when it first reaches a shard,
  so it still vouches for a stop that happens before then. A leader of the last release ignores the version.
- A journal never lowers a group that it has seen. If the whole bucket is rolled back and a shard's next group is lower, that holder's grants wait for the bucket until it hands its ticket back.
  The SDKs' routers do accept the lower group. A salvage's group is higher, and a repository that is founded again has another ID. It was [closed afterwards](loose-ends.md).

It found nothing in the modes, the drop after `gc accept-loss`, names, fences, forwards, the read that replaces a write, or the claim with an unshipped voter.
