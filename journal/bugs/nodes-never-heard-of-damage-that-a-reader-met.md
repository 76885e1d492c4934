# Nodes confirmed snapshots on a layer that a reader had found damaged

- **Status:** fixed
- **Tests:** `TestAPushFailsOnDamageThatARestoreHasMet` in `test`; `TestASuspectIsJudgedOnlyByTheNodesOwnReads` in `internal/collector`; `TestAReadReportsWrongBytesFromTheStore` in `volume/cache`
- **Cost:** A new field, `GetLayerRequest.suspect`. A failed read waits up to 2 s for its report, and the node reads the whole layer.

## How it showed

A model that tested cb26539d found it. `restore` exited with 5 on a damaged layer. 20 s later `status` exited with 0, and a push on that layer was confirmed.

## The cause

Readers had no way to report damage, and the scrub may take years to read every byte.

## The fix

A `Hold` reports a layer whose bytes are denied or wrong, at most once in 30 s. The shard then reads that layer whole, by the scrub's rules.
It does not take the reader's word: the reader's own network may be at fault, and a finding stops everybody's publishes on that layer.

The case `DamagedObjects` of `TestFiles` can now raise an alarm, which pauses deletion. It became `TestDamagedObjects`, unchanged, on a cluster of its own.

## What remains

A snapshot is still confirmed between the report and the third failed read, which is 4 s at least. A report lives only in the leader's memory, so after a change of leader the next failed read must repeat it. The Python and TypeScript SDKs make no reports.

## A fix that is not yet merged

[A patch against ebeea344](../../lab/alternatives/wait-for-reported-layers.patch) makes a publish wait for the verdict on a reported layer. It also reads a sandbox's head before its earlier checkpoints go, and addresses the false `bucket_differs`.
It has not lost. It changes publishes and retention, and there was no time for the promise check and all the tests on it.
