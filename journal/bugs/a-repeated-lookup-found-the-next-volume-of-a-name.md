# A repeated lookup found the next volume of a name

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARepeatedLookupFindsNoLaterVolume` in `internal/agent`
- **Cost:** `ListVolumesRequest` has the new field `started_unix_ms`, and a volume's record says when it was made. If the host's clock is stepped during a call, or set back before a restart of the agent, that call may treat a young volume as closed.
- **Found by:** the tester of the fix for repeated calls that reached a later volume

## How it showed

`volume close slot` sent its first request to a server that hung, and was paused. The server was replaced, and `slot` was closed and made again for another sandbox. The command went on, and discarded that sandbox's volume.
`volume checkpoint` saved that volume under the first sandbox's labels.

## What caused it

The client looks the volume's ID up, so that a repeat cannot reach a later volume. But it also repeated the lookup, and took the ID of whichever volume had the name by then.

## How it was fixed

The lookup says when the call began, and the agent leaves out the volumes that it has made since. The Go client and the TypeScript SDK send that time. The Python SDK makes no lookup.
