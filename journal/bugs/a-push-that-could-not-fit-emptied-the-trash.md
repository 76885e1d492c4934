# A push that could not fit emptied the trash

**Found by** a model that tested cb26539d.

**How it showed.** The quota was 10 MiB, and 5 were used. The trash had a few bytes. A push of 8 MiB was refused, and `undelete` then found nothing.

**Cause.** The default stay in the trash yielded to a full quota or bucket. A request that was smaller than the whole limit had every shard drop all such trash, whether or not that gave enough room.

**Fix.** The trash never empties early. `MakeRoom`, the two tasks for a full bucket, and the three notes of room in memory are gone. Both refusals say how to see and empty the trash.
`TRASH_MODE_WHILE_ROOM` is accepted, and means the default. The commands no longer send it, so a leader that is not yet upgraded keeps their deletions too.
Old rows keep their field `Firm`, because it locates an entry of an index that must go with the row.

**Options.**

| Option | Verdict |
|---|---|
| Add up what the trash would free, and drop only enough | Shared layers free nothing, and the sum needs every shard. Any writer could still end another's chance to undo. Not built. |
| Never empty it early | Chosen. The model of the trash went from 912 states to 436. Its variant `trashYields` is the old design. |

**Cost.** A tenant at its quota cannot save until its trash ends or is emptied. A full bucket stays full for up to 30 minutes after a plain `rm`.

**Tests.** `TestTrash/ItOutlastsAFullQuota` and `TestTheTrashOutlastsAFullBucketAndCanBeEmptied` in `test`. The second checks that the ballast lasts through 200 pins until `rm --now`. A long load on a full bucket was not tried.
They replace `ItYieldsToAQuota` and `TestTheTrashYieldsToAFullBucket`, which asserted the old behaviour. The planted bugs `allTrashYields` and `yieldIgnoresLeast` went with their code.
