# A replicated shard forgets its last commits if every disk that had them goes back

- **Bugs:** all-disks-old
- **Status:** fixed in 0d6e72ab
- **Tests:** `TestOldDisksBesideAReplicaThatLagsLoseNoCommit` in `internal/engine/raft`, `TestOldDisksOfAReplicatedShardForgetNoHold` in `internal/shard`
- **Cost:** Loss, and wrong answers, of the commits since the last ownership record; `wait_for_store = "always"` turns that into a stop.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed
All disks of a shard with three replicas are rolled back. Or two are, or one is while another is emptied, and the third replica had lagged. The shard starts, and has forgotten holds and snapshots that it had confirmed.

If the disks lack a commit that the ownership record names, the shard stops. That record is written every second, so this is about the last second, or longer if the bucket was refusing the record.
The shard then pauses deletion, but answers as if those commits had never been made. If an operator resumes it, it deletes the layers that only they kept.

## What caused it
No disk has the commits any more, and [a replicated shard's answers do not wait for the bucket](old-disks-deleted-what-was-confirmed.md).

## Why there seemed to be no fix
Take two clusters. In one, the power fails just before a pin arrives. In the other, the pin is confirmed, and the disks then go back to just before it. Both have the same disks and the same bucket, byte for byte.
The first must serve by itself after a power cut, and the second must not. Nothing that starts from those bytes can do both.

The two differ only if the pin reaches the bucket before it is confirmed. That was built, and is `wait_for_store = "always"`. It puts a write to each bucket into every call, which breaks the promise of 50 ms on a real store, and so it is not the default.
Even then the commits are gone, and the shard can only stop and say so.

## The fix
That argument looks only at the disks and the bucket. The two clusters also differ in what the holder knows. All other answers now wait for the bucket,
and in [the doubt](../doubt.md) a holder restores its hold from a signed receipt. No operator can end the doubt before a holder with a ticket has answered, except by fencing it.

## What is left
A listing lacks the hold until it is restored. A caller with no ticket loses its layers if an operator resumes deletion before it has renewed. [The guarantees](../../docs/reference/guarantees.md#what-can-still-go-wrong) say so.

## Review
A second engineer checked the argument, and found it sound, also for two old disks beside one that lagged. It rests on two promises: that a shard serves by itself after a power cut, and that its answers do not wait for the bucket.
