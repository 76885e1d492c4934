# A deleted name resolved from its copies

**Found by** a model that checked a record of requests at cb26539d.

**How it showed.** A deletion with `names` was acknowledged. Shard 0 lost its leader, and `GetName` returned the deleted snapshot.

**Cause.** `names.List` read only the index when it listed one snapshot's names. The index does not say whether a name has copies on shards 1 and 2, so they were not withdrawn. Dropping a lost snapshot had the same fault.

**Fix.** `List` returns whole rows, which mends both callers.

**Cost.** A deletion with names needs one of shards 1 and 2, as a move does.

**Test.** `TestADeletionWithNamesWithdrawsTheirCopies` in `internal/shard`.
