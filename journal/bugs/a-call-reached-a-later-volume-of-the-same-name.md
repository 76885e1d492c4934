# A call for a closed volume reached a later volume of the same name

- **Bugs:** R8
- **Status:** fixed
- **Tests:** `TestACallForAClosedVolumeReachesNoOther` in `internal/agent`, `TestAVolumeObjectStandsForOneVolume` in `test/sdk`
- **Cost:** The agent's API has three new fields, and the Go client lists the volumes before a close that has no ID.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Sandbox a's volume was closed, b's was opened under the same name, and a thread checkpointed a's old `Volume` object. That published b's files under a's namespace and labels, and a rule deleted a's real last checkpoint.

## What caused it

Only `CloseVolume` could name a volume by its ID. Checkpoints, extensions and forks had just the name.

## How it was fixed

All of them take the ID now, and go through `findVolume`, which answers `not_found` if the name belongs to another volume. The `Volume` objects of the SDKs always send it.
The Go client, and so `volume close`, looks the ID up before a close, because it repeats the call by itself.

## Review

A second engineer read the agent and the three SDKs, and ran nothing new. The `Volume` objects always send the ID. A checkpoint or an extension by name alone, as from the command line, still reaches whichever volume has that name.
