# Three tenants filled a shard's limit on calls

- **Status:** fixed
- **Tests:** `TestFloodingTenantsLeaveRoomInAShard` in `internal/shard`
- **Cost:** Two busy tenants can have about 1,670 calls each in a shard, and three 1,250. One still has 2,048.
- **Found by:** A model that read [the notes on admission](../fair-admission.md).

## How it showed

On one real node, three tenants each kept 3,200 pins under way, with 16 keys. A fourth tenant saw no error while the store was well, or stalled for 1.5 s at a time.
With stalls of 5 s, 171 of its 1,190 pins got "the shard has too many calls in progress".

## What caused it

Each tenant may have 2,048 calls in a shard, and the server refuses everybody's beyond 5,461.

## How it was fixed

The tenants of a shard share 5,000 places, and one is refused once it has as many calls as there are places free. In the same run, nobody then met the shard's limit, and only the three got `overloaded`.
A lower limit for each tenant would only have moved the hole to four or five tenants, and slowed a tenant that is alone.

## What is left

Seals and publishes [got the same fix later](two-tenants-filled-a-shards-limit-on-seals.md), which also tells what became of a dozen tenants that flood in turn.
Floods from many addresses and tiny TLS records were not tried.
