# The example scheduler cannot always tell a deletion from a salvage

- **Bugs:** sweep-before-the-agent-notices, sweep-keeps-what-was-deleted
- **Status:** the loss is fixed in 0.4, and the leak is open
- **Found by:** A model, while [mending the rule](the-example-scheduler-kept-and-discarded-the-wrong-volumes.md).
- **Tests:** `TestASweepKeepsAForgottenSandboxBeforeItsAgentHasNoticed` and `TestASweepClosesTheRecoveredVolumeOfAPurgedSandbox` in `internal/agent`. The first blanks the listing's error, as it is until the agent has reached the new cluster.

## How it shows

- A salvage forgets a sandbox that has no checkpoint, and its VM has ended. A `sweep` that comes before the agent reports the lost grant discards its writes.
- `sweep` fails until somebody closes a volume that nobody needs. That is a recovered volume whose sandbox is purged, if it names no checkpoint of that sandbox. It is also one whose last checkpoint was deleted over `collector.token_window` ago, if its sandbox is gone or it has another error than a refused checkpoint, as on a fenced host.

## Cause

The catalog answers `not_found` both for what it has deleted and for what a salvage has lost. A sandbox leaves no tombstone, and a checkpoint's lasts an hour.

## Options

| Option | What became of it |
|---|---|
| Keep every volume with writes whose sandbox is not found and had no checkpoint | Built and dropped. It ends the loss, but a plain `delete` while a host is away then leaves a volume, and `TestASweepKeepsWhatASalvageHasForgotten` fails. |
| Discard whatever is not found | That was [the loss](the-example-scheduler-discarded-what-a-salvage-forgot.md). |
| Have the catalog say whether a salvage came after a volume's open | It would end both, and needs a new field. |

## In 0.4

A shard knows which serials its own history has issued (I13). `GetSandbox` with `or_gone` says so, and the sweep keeps the writes of a sandbox that the catalog has never had. That needs no tombstone, and does not wait for the agent.
Another tenant's sandbox gets the same answer as one that is gone, so nobody learns which exist.

It does not end the leak. A salvage can also forget an undeletion, after which the sandbox leaves the trash although its volume has newer work.
