# `salvage --to` loses the opens of sandboxes without a word

- **Bugs:** silent-lost-opens
- **Status:** fixed
- **Tests:** `TestASalvageToATimeTellsOfLaterDamageOnEveryShard` in `test`, `TestAVolumeSaysThatASalvageHasLostItsOpen` in `internal/agent`
- **Cost:** One call for each open sandbox after a salvage.
- **Found by:** A model that tested cb26539d.

## How it showed

Shard 1's head was lost, well after the chosen time. Salvage said only that the shard went back to that time. A durable open was gone, its agent reported nothing, and a second host opened the sandbox.

## What caused it

Opens are taken from a shard's newest rows. The account dropped the damage that was met in reading those, and asked only of shard 0 whether they were whole.

## How it was fixed

The account names that damage for every shard, and says that opens may be lost and what to compare, before the operator is asked.
After a salvage each agent also confirms its volumes' places, and shows a lost one as deposed.

## What is left

An open that only the lost object had cannot be brought back. Its volume keeps its writes, and its next checkpoint is refused until it is saved with `--save-as`.
