# A spared deletion hid its names

**Found by** a model that tested cb26539d.

**How it showed.** A deletion with `names` and `in_favour_of` was spared in its second step. Meanwhile `GetName` said `not_found`, another caller took a name for good, and a confirmed removal was undone afterwards.

**Cause.** Shard 0 removes the names first, and puts them back after a refusal. In between they counted as absent.

**Fix.** The names in such a record are pending. Setting one is not decided until the record ends. A reader asks the snapshot's shard, and counts the name as there unless the snapshot is deleted.

**Options.** Making readers wait too is simpler, but a listing would never get through a steady stream of such deletions. A mark in each name's row would save a scan of the records, but changes the format, and there are few records.

**Cost.** While a snapshot's shard is down in the middle of such a deletion, its names give `unavailable`, and so does a listing that includes them.

**Test.** `TestANameStandsUntilItsSnapshotIsDeleted` in `internal/shard`.
