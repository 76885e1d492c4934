# Replaced nodes answered an operator's reads

- **Status:** fixed
- **Tests:** `TestNoReadPassesForCurrentWithoutTheLease` in `test`
- **Cost:** While the bucket is down, `ListSuspects` fails, `status` lists no silent hosts, and releasing another's hold needs `--even-if-alive`.
- **Found by:** The model that fixed [`gc status`](gc-status-showed-a-pause-that-had-ended.md). Another found the last two calls.

## How it showed

Nodes that had lost the bucket, and so may have been replaced, answered `ListSuspects`, a bare `GetCollector` and `ExplainLayer` as if they were current. Their shard 0 also told other shards that a holder was silent, which lets somebody else release its hold.

## What caused it

These reads skipped the lease (G22), so that they would work in an outage, and nothing in their replies said so.

## How it was fixed

`ListSuspects` and `ReadLiveness` lead to fences and releases, so they now need the lease. `GetCollector` and `ExplainLayer` are how one looks into an outage, so they still answer, and set `unconfirmed`. `why` prints that, and no longer calls a layer unknown on such a reading.
Confirming each `GetCollector` would delay the metrics. Looking at the lease takes no time. A program from before that field does not see it.

The test stops the bucket and tries 15 more reads, which were all refused already. These others were only read:

| Read | Why it needs no lease |
|---|---|
| `GetStatus` | It has each shard's `unconfirmed`. |
| `GetHold` with a proof | It says `unconfirmed`. |
| `ListHosts` | No history gives a number to another host. |
| `CountShards`, `GetTopology` | They say only whom to ask. |
| `Check`, `ListApiKeys` | They read the bucket. A check that finds a problem also reads the head. |
