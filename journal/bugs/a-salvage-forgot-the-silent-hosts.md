# A salvage forgot the silent hosts

- **Status:** fixed
- **Tests:** `TestASilentHostIsStillReportedAfterASalvage` in `test`, `TestTheAgentSparesAHostThatWasNotHeardSinceASalvage` in `internal/hosts`
- **Cost:** One flag in a row. A host that does not come back after a salvage is reported until it is fenced by hand.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

`status` named a dead host. After a salvage it exited with 0, and the host's holds kept their layers for good.

## What caused it

A salvage changes every holder's ID, so live hosts fall silent too. To keep the fence agent from powering them off, it ended every watch.

## How it was fixed

The watches stay, with those of the newest rows, and are marked until the holder's next heartbeat. A marked holder becomes a suspect like any other, but the fence agent is not run for it.
It has no vote on whether most hosts are silent, or a fleet that never came back would keep the detector deaf.
