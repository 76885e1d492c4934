# Two tenants filled a shard's limit on seals and publishes

- **Status:** fixed
- **Tests:** `TestFloodingTenantsLeaveRoomForAnothersSeals` and `TestTenantsThatFloodInTurnLeaveRoomInAShard` in `internal/shard`
- **Cost:** One tenant can have 1,300 seals, publishes and `AddLayers` in a shard at once, and not 2,048. Each such call passes one more queue. Not measured.
- **Found by:** A model that fixed [the same hole for pins](three-tenants-filled-a-shards-limit-on-calls.md).

## How it showed

By reading, and then in a unit test. It was not run on real nodes.

## What caused it

The server refuses everybody's calls that wait for the store beyond 2,730 in a shard. The tenants' shared places were 5,000, and seals did not count at all.

## How it was fixed

These calls also share 2,600 places, and a tenant is refused once it has as many as are free. A seal names no namespace, so it counts against its host, or against the list of namespaces that its key may write.

While no call ends, each flooder takes half of what the earlier ones have left, so a dozen took all. A tenant's first call is therefore always admitted, in the room that is left below the server's limit.
With grants off, a host counts as a tenant of its own.

## What is left

That room is 130 calls. More tenants than that, each with a stalled call, fill the shard until calls time out, which takes 20 s at most. The large tenants cannot take those places back, so the shares then even out.
