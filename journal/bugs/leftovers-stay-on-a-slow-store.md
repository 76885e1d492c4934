# On a slow store, the holds of killed commands stay

- **Status:** open
- **Found by:** A developer (a model), who looked for more fixed limits.
- **Tests:** `TestACommandReleasesTheHoldsOfKilledOnesOnASlowStore` in `test`, which is marked

## How it showed

Three restores were killed, and each request to the store then took 3 s. After three more commands, two of the three holds were left. At 4.5 s all were. Each command said so on standard error.

## Cause

A command spends `cleanupTimeout`, 5 s, on the journals of dead runs, one after another. The next command begins again with the same journal and the same limit.

## Why it is open

Nothing was built. A limit that grows must be remembered between commands, which needs a new stored file. A long fixed one would delay every command while one shard is down.
Cleaning up beside the command's own work would give it more time, but still no more than that command takes.

Nothing is lost, and commands release the holds once the store is quick.
