# A store that takes seconds for each request confirms nothing

- **Bugs:** slow-store-confirms-nothing
- **Status:** fixed
- **Tests:** `TestAStoreThatTakesSecondsForEachRequestStillConfirms` in `test`, `TestAStoreThatIsSlowerThanTheLeaseIsNotDown` in `test`
- **Cost:** A round with several buckets can take longer to fail: 5 s for each.
- **Found by:** A model that tested cb26539d.

## How it showed

Each request took 2.7 s and succeeded. A deletion was not confirmed in 80 s, although the store accepted 14 heads. Once answers needed a lease, such a store also stopped pins and reads.

## What caused it

A round read and wrote under one limit of 5 s. After one failure only whole rounds run, so none ever ended. A claim of IDs likewise had 10 s for its own requests and a head.

## How it was fixed

Each step of a round has its own limit: 5 s for each request that it makes. A claim no longer counts its wait for the head. One that runs out of time may leave blocks that the next must pass over, so the next gets twice as long.

Doubling the round's limit was weighed, and not built. After a long outage, one request that hangs would then keep a shard down although the store is back. So a store that needs over 5 s for a request still counts as down.
