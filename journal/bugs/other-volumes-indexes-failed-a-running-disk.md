# Other volumes' indexes made a running disk give EIO

- **Bugs:** S1, V1
- **Status:** fixed
- **Tests:** `TestOthersIndexesFailNothingOfARunningVolume` in `internal/agent`, `TestAGrowingIndexStopsOnlyItsOwnCheckpoints` in `volume`, `TestAFullPoolRefusesNoChainThatIsSmallOrRequired` in `layer`
- **Cost:** A server loads all its volumes' indexes when it starts, for which opens wait up to 2 s, and a volume's record has one more field.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Another tenant opened snapshots of many empty files. A neighbour then took a checkpoint, which was confirmed, and its disk gave `EIO`.

## What caused it

The host's pool of indexes refused whichever index came last, even that of a chain on which a volume already stood.

## How it was fixed

The pool counts a chain that is in use, and never refuses it. It refuses only where nothing is lost (`volume/indexes.go`): at an open that adds more than a 64th of the pool, and before the upload of a checkpoint, if the pool would pass twice its limit and that volume has grown by more than an equal share since it was opened. Adopted chains are counted when the server starts. A full pool shows as `agent_indexes_full`.

## Limits

The agent does not know tenants, so one who fills the pool keeps others from opening large snapshots on that host. Those opens are refused with a reason, and no running volume is harmed. Each further volume may add its 64th. While the store is away and the cache lacks an adopted chain's indexes, those are not counted.

## Review

A second engineer read the paths on which a chain is opened, and found none on which the pool refuses a running volume a read. `TestACheckpointKeepsToTheReadersIndexBudget` now covers the refusal of a first or a later layer that no reader could open.
