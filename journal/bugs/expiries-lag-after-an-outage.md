# Expiries lag after an outage

- **Bugs:** expiries-lag-after-an-outage
- **Status:** open; the safe fix is a change of format
- **Tests:** `TestExpiriesCatchUpThoughLeadersKeepChanging` in `internal/tenancy/retention`
- **Found by:** [The audit](../promise-check-with-seeds-74-and-75.md#audit-tenants-expiries-were-late), which a model ran.

## How it shows

After a shard has had no leader, its expiries, its rules by age and its trash are late by that time. They catch up once one leader has had callers for `collector.token_window`. If leaders change more often, the delays add up.
The `audit-tenants` configuration waits for three minutes, and so fails.

## The cause

They all go by the horizon, which moves by the leader's monotonic clock, and never back. It jumps only to a time on which the node and every caller of a whole window agree. A new leader begins that window again.

## The options

None was built.

| Option | Why not |
|---|---|
| Jump when the node's and the store's clocks agree. | Under `tidemark up` those are one clock. One wrong step of it would empty the trash and expire every snapshot that has a TTL. |
| Watch the callers for less than a window. | A request may be late by a window. The shorter the watch, the shorter the mistake of one machine's clock that deletes early. |
| Have each node carry the latest horizon that it has seen forward by its monotonic clock. | It is lost when the nodes restart, as they do in the audit. It would also spread one shard's wrong horizon to the others. |
| Store how long the callers have been watched, and their earliest claim. | This is safe, and bounds the lag by one window of service. It needs new fields in the shard's state. The audit would still fail. |

A quick jump has a cost even with right clocks. Nobody can extend an expiry or undelete while the shard is down, and the lag gives that time back.
