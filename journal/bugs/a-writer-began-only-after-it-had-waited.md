# A writer began only after it had waited

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAPushThatWaitsAtItsStartDisplacesNoLaterPush` in `test`, `TestAVolumeBeginsWhenItIsAskedFor` in `internal/agent`, `TestAVolumeBeginsBeforeItsCallReachesTheAgent` in `test/sdk`, and `TestAFastClockDoesNotHideTheWaitBeforeABeginning` in `client`
- **Cost:** `OpenVolume` and `CreateVolume` have a new field. What was published while a writer waited stays until a later writer displaces it, even if this one was opened from it.
- **Found by:** A tester of the clients and connectors.

## How it showed

Host A started a `push` while it could not reach the nodes. Host B then pushed newer data with the same label. When the network healed, A's push succeeded, and `prune --keep-last 1` deleted B's snapshot.

## What caused it

The push noted its beginning after it had registered and opened its journal, and both wait for the cluster. A volume had the same gap, while its call waited for an agent that was starting, stalled or being restarted.
And on a host with a fast clock, only the node's time counted, which was read after any wait.

## How it was fixed

The command, or the SDK's call, notes the time first of all. It goes to `Client.BeginAt`, through `PushOptions.Started`, or through `started_unix_ms` for a volume.
That takes the time that has passed since off the node's time, and believes the host's own only if it fits the result. `attach` publishes nothing, and so has no beginning.

## Limits

An older SDK does not send the field, so its volume begins when the agent reads the request. A Go program that registers for each push must set `PushOptions.Started` itself.
If the call for the time is slow as well, a host's clock that is fast by up to a second is believed.
