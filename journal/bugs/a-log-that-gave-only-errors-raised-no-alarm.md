# An object of the log that gives only errors raises no alarm

- **Bugs:** unreadable-log
- **Status:** fixed
- **Tests:** `TestAnObjectThatGivesOnlyErrorsIsReportedAndReplaced`, `TestNeitherALongOutageNorAFewErrorsAreDamage` and `TestShortEpochsReadTheLogBackToo` in `internal/shipper`
- **Cost:** A store that fails one object for a minute causes one more base.
- **Found by:** A model that tested cb26539d.

## How it showed

The store answered each read of a shard's base with an error. The nodes met 103 of those, and `status` exited with 0. After the disks were lost, `recover` failed.

## What caused it

The read-back took only a missing or a corrupt object for damage, and any error for an outage. It also began each epoch with ten minutes of rest, so a shard whose leader changed more often was never read.

## How it was fixed

After a failure the leader reads the head, which is in the same bucket. If that works and the object fails in two tries, 10 s apart, the object counts as damaged. `status` names it, and a new base makes it needless.
Nothing is deleted or given up on that verdict, so a wrong one costs only a base.
The first version waited for six tries, on the guess that a try fails at once. On real processes each took about 30 s, because the store's client repeats its requests, and the bug still showed after two minutes.

The first rest now counts from the newest base, so a pass begins every ten minutes whoever leads.

## What is left

The read-back checks hashes, and replays no entry. A pass does not outlast its epoch, so a very large log on a shard with short epochs is read only in part. `fsck` reads all of it.
