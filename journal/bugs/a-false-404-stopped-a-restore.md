# One false 404 or lost reply stopped a restore

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreOutlastsFalse404sAndLostReplies` in `test`, `TestAPatientBucketBelievesNo404AboutWhatIsListed` in `internal/store`
- **Cost:** The commands that work on the bucket take 0.4 s longer for each object that is rightly absent.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

With every node dead, one false 404 on an ownership record made `backup restore` say that the cluster was running. One lost reply ended it with exit status 1 too.

## What caused it

A bucket makes one attempt at each request, and the command never repeated one. It would also have believed a false 404 on the record of a shard that was added after the backup, and left that shard out.

## How it was fixed

The commands that work on the bucket try each read three times before they believe an error or a 404 (`store.Patient`). The restore also repeats its check of the bucket, its roll call and its final write, which recognises its own object after a lost reply.

A 404 also counts only if a listing agrees, as on a node. Otherwise the command fails, and says to try again.

## Review

A second engineer read each request of the restore. Its one HEAD still believed three false 404s without a listing, and would then have skipped the wait for the previous version's DELETEs.
That is fixed, and the second test failed for a HEAD before the fix.
