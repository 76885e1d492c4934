# An outage just after an upgrade left objects that only an operator could delete

- **Bugs:** an-outage-kept-a-block-below-the-floor
- **Status:** fixed
- **Tests:** `TestAnOutageKeepsNoBlockBelowTheFloor` in `internal/catalog/recovery`, and `TestUpgrades` in `lab/sim`
- **Cost:** None.
- **Found by:** The simulation, in CI.

## How it showed

`go test ./lab/sim -run TestUpgrades -seed 225` ended with "shard 0 has objects that are unaccounted for". It takes `wait_for_store = "never"`. The fault came with the fix that lets a new leader add layers during an outage, and was never released. The simulation had left that fix switched off at first.

## The cause

A new leader keeps the counter's block of IDs if it cannot claim one. That is safe only above the floor, where the upload of a lost grant is known to be garbage. `KeepSerials` asked only whether there is a floor. But the floor is set when its block is reserved, and the counter gets there a commit later. A leader that came between the two issued IDs below it.

## The fix

`Serials.AboveFloor` is the one rule, for the scan and for `KeepSerials`. Such a leader waits for the bucket before it adds layers.
