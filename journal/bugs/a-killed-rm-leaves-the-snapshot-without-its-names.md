# A killed `rm` leaves the snapshot without its names

- **Bugs:** new
- **Status:** not a bug
- **Tests:** none, since nothing was changed
- **Cost:** The user must delete the snapshot by its ID, since its name is gone.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

By reading. `rm` and `prune --named` remove a snapshot's names, and then ask for its deletion. A kill or a timeout between the two leaves the snapshot with no name, and a rule may then delete it.

## Why it breaks no promise

The user had asked for both to go, and a command that is killed or times out leaves its outcome open (promise 54). All that is lost is a part of what a complete run would have deleted,
and every answer afterwards is true. No document promised that the two go in one step, and [the guide](../../docs/how-to/files.md) now says that they do not. The other order would leave a name on a deleted snapshot (promise 26).

It is different if the deletion would have been refused. That is [an open bug](a-refused-rm-loses-a-name-over-its-quota.md).
