# A salvage ignored its own disk when the log was not whole

- **Status:** fixed
- **Tests:** `TestASalvageTakesNoDamagedLogThatIsBehindItsOwnDisk` and `TestALogThatIsBehindAnotherBucketsRecordIsNotTakenForWhole` in `test`
- **Cost:** To salvage a damaged log beside a better disk, give `--disk`, `--to` or an empty `dir`.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

With a segment missing, a salvage with no flags lost 46 of 67 confirmed snapshots that the `dir` of its own configuration had. It also accepted a rolled-back log if both that disk and another bucket showed the rollback.

## What caused it

The comparison with the disk skipped every log that was not whole, since the plan already says that such a shard goes back. It did not say that nothing had to be lost.

## How it was fixed

Every log is compared with the disk. The manual says to give `--disk` for each disk that is left, since salvage cannot see those of other nodes.
