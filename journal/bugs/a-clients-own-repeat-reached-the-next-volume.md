# A client's own repeat reached the next volume

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheClientsOwnRepeatReachesNoLaterVolume` in `internal/agent`; `TestAVolumeObjectStandsForOneVolume` in `test/sdk`
- **Cost:** A call that names a volume without its ID first lists the host's volumes. `PrepareQemuRequest` has a new field `id`, which an older agent ignores.
- **Found by:** a tester of the clients and connectors

## How it showed

`tidemark volume checkpoint` was paused while it waited. The agent's server restarted, and the volume was closed and its name given to another sandbox.
The command repeated its request, and saved the second sandbox's files under the first one's labels. `prune --keep-last 1` then deleted the first one's real checkpoint.

## What caused it

The Go client repeats a call by itself, but only `CloseVolume` looked up the volume's ID first. A checkpoint's token does not help, because its receipt ends with its volume.

## How it was fixed

Every call of the Go client that names an open volume now carries an ID: a checkpoint, an extension, a fork, the start of QEMU and a close.
The `Volume` objects of the Python and TypeScript clients already sent theirs. TypeScript's `openVolume` can also fork by name, and now looks the ID up too.

A caller may repeat a fork's token after the original has been closed, and the lookup then gives another ID. So the agent leaves that ID out when it compares a request that has a token with the one that opened the volume.
