# Two QEMUs were let onto one volume

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAQEMUThatIsStillStartingKeepsOthersOffItsVolume` in `internal/agent`
- **Cost:** `volume qemu` calls the agent twice. A process that a wrapper of QEMU leaves behind inherits the lock, and keeps another QEMU off the volume until it exits.
- **Found by:** A tester of the clients and connectors.

## How it showed

Two `volume qemu` started together. One exited on the disk's lock. Each checkpoint of the other was refused, with the words that no QEMU was running.

## What caused it

The agent knew of a QEMU only by its monitor's socket, which the first had not made yet. The second replaced that socket before it failed.

## How it was fixed

`volume qemu` locks a file beside the socket, and QEMU inherits the lock. Once it has the lock, it has the agent check the volume again, since another QEMU may have come and gone.

## Limits

An orchestrator that calls `PrepareQemu` and starts QEMU itself has to take the lock itself, as the guide says.
