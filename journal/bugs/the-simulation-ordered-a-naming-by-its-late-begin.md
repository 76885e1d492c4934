# The simulation ordered a naming by its late BeginChange

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestSchedules` in `lab/sim`, with seed 3024 at 83f75bf0
- **Cost:** None.
- **Found by:** The test itself, once other changes had shifted its schedules.

## How it showed

The oracle said that a naming had undone one that was begun after it. But that other one had been confirmed nine seconds before the first was begun.

## What caused it

A simulated client goes on if its `BeginChange` gets no answer. That request arrived ten seconds late, and the oracle took its arrival for the naming's place in the order.

## How it was fixed

The oracle no longer accuses a naming on account of one that was confirmed before it was begun. A correct shard must accept such a naming. The system is unchanged.

## Review

A second engineer agreed that the oracle was wrong. With the check of the order removed from the catalog, the old and the new oracle accused the same six seeds of the first 3,643.
