# Two tenants filled a shard's limit on seals and publishes

- **Status:** fixed for a few tenants, and open for a dozen
- **Tests:** `TestFloodingTenantsLeaveRoomForAnothersSeals` and `TestTenantsThatFloodInTurnLeaveRoomInAShard` in `internal/shard`
- **Cost:** One tenant can have 1,300 seals, publishes and `AddLayers` in a shard at once, and not 2,048. Each such call passes one more queue. Not measured.
- **Found by:** A model that fixed [the same hole for pins](three-tenants-filled-a-shards-limit-on-calls.md).

## How it showed

By reading, and then in a unit test. It was not run on real nodes.

## What caused it

The server refuses everybody's calls that wait for the store beyond 2,730 in a shard. The tenants' shared places were 5,000, and seals did not count at all.

## How it was fixed

These calls also share 2,600 places, and a tenant is refused once it has as many as are free. A seal names no namespace, so it counts against its host, or against the list of namespaces that its key may write.

## What is left

While no call ends, each flooder takes half of what the earlier ones have left, so a dozen take all. For seals, those can be a dozen hosts, or keys with different lists. A place could be taken back only by ending a call that is under way.
With grants off, a host's publishes count against no tenant.
