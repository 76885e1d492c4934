# A rule that spared old versions counted as freeing them

**Found by** a model that tested the store's checks at cb26539d, with a mock that followed S3's documents.

**How it showed.** Versioning was suspended, and the lifecycle rule kept the newest old version, or covered only large objects. `doctor` passed. A layer has only one old version, so deleted layers would stay for ever.

**Cause.** `expiresOldVersions` looked at a rule's days, tags and prefix, and at nothing else.

**Fix.** It accepts neither `NewerNoncurrentVersions` nor a filter by size.

**Cost.** Nodes now treat such a bucket as versioned: they stop deleting, and in time uploads stop, until the rule is corrected. Two rules whose sizes together cover everything are refused too.

**Test.** `TestARuleThatSparesSomeOldVersionsDoesNotExcuseVersioning` in `internal/store/s3`.
