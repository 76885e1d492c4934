# A rolled-back log passes for whole, although other buckets prove otherwise

- **Bugs:** log-behind-records
- **Status:** fixed
- **Tests:** `TestALogThatIsBehindAnotherBucketsRecordIsNotTakenForWhole` in `test`
- **Cost:** With several buckets, a recovery reads each record once more.
- **Found by:** A model that tested cb26539d.

## How it showed

One of three buckets was put back from a copy. Salvage said that its shard "keeps all that its log has", and offered an undo. Before that, `recover` had loaded the shard and called it recovered.

## What caused it

Both had the later records of the other buckets in reach, and neither compared them with the head.

## How it was fixed

`store.LogIsBehind` makes that comparison. `recover` refuses such a head on both engines, before it changes anything. Salvage names the store that is behind, and says how far back the shard goes.
