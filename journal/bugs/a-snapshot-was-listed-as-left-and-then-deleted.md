# A snapshot was listed as left, and then deleted

**Found by** a model that checked a record of requests at cb26539d.

**How it showed.** A page of `DeleteNamespace` was interrupted while it deleted a named snapshot. Its repeat listed the snapshot as changed. The cluster then finished the first try, and deleted it for good.

**Cause.** While shard 0 had the first try's record, it answered other deletions with a final `snapshot_named`.

**Fix.** It answers `unavailable` until the record ends, because the outcome is not yet known.

**Test.** `TestNoDeletionIsRefusedWhileAnotherRemovesTheNames` in `internal/shard`.
