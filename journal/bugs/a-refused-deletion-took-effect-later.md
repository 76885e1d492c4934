# A refused deletion took effect later

**Found by** a model that tested cb26539d. The guide to the API had admitted it.

**How it showed.** A deletion waited on a cut link between two nodes. Its retry at the leader got `snapshot_named`. The name then moved, the link returned, and the snapshot went for good.

**Cause.** A deletion has no token, so nothing remembered the refusal. A late try and a new call were the same request.

**Fix.** The snapshot's shard records every final refusal, and every `spared`, before the caller is told. It then deletes only for a request whose `after_refusal` cites that record.
Any other request gets the record in its reply. An SDK cites it at once, because its own call has plainly not been refused. A late try gets the same reply, and nobody reads it.

Released programs send no such field, so the first node does this for them. It cannot know whether its caller was refused elsewhere. It cites the record only if the refusal is older than the call, by two monotonic durations.
After a change of leader, the new epoch's age stands in for the refusal's. The model `refusal` has 66 states, and three variants that fail.

**Options.**

| Option | Verdict |
|---|---|
| A token for each deletion | It costs a row for each, and does nothing for released programs. |
| A short deadline on a forwarded deletion | It compares two nodes' clocks, and a name can move within any deadline. |
| Keep refusals in the leader's memory | Every deletion would need a second round trip after a failover. |
| One row for each snapshot that has had a refusal | Chosen. |

**Cost.** A refusal takes a write to the bucket, and the next deletion of that snapshot takes a second round trip. Every deletion reads a few more rows.

**What is left.** A bare request with no `after_refusal` can be delayed before any node reads it, as in a proxy or the socket of a frozen node. It is then byte for byte a new call, so no node can refuse it.
A refusal for lack of permission is not recorded, since a stranger must not cause writes.

**Tests.** `TestNoTryOfARefusedDeletionTakesEffect` and `TestARefusalStopsADeletionThatWaitsForShard0` in `internal/shard`.
