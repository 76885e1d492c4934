# On a slow store, an agent never registered

- **Status:** fixed
- **Found by:** A developer (a model), who looked for more fixed limits.
- **Tests:** `TestAHostRegistersAndRegistersAgainOnASlowStore` in `internal/agent/life`

## How it showed

Each request to the store took 4.5 s. Neither a new agent nor a rebooted one started in 130 s. At 3 s both did.

## Cause

A registration waits for the ownership record, and each try had 5 s. By reading, registering again after a recovery had the same limit.

## Fix

Both use a `backoff.Timeout`. In the same runs the agent then opened a volume after 105 s and 114 s, on a loaded machine.

A heartbeat keeps its fixed 5 s. It does not wait for the store, and one that hung for longer would make a living host look silent.

## Cost

After a long outage, a registration that hangs is replaced later.
