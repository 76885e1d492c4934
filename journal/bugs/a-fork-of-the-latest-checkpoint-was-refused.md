# A fork of the latest checkpoint was refused

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheLatestCheckpointCanBeForkedAsSoonAsItIsNamed` in `volume`
- **Cost:** A fork that is made during a checkpoint cites one more hold.
- **Found by:** the promise check

## How it showed

Where hosts need grants, a host was cut off just after a publish. A fork of the checkpoint that its agent had confirmed then got `not_granted`.
With no fault at all, 37 of 130 forks of a volume were refused while it took checkpoints.

## What caused it

A volume names its new snapshot as soon as that is published, but makes the snapshot's chain its base only once it has the hold's proof. A fork cited the base, whose chain did not have the snapshot yet.

The agent also chose the latest snapshot some time before it took the chains to cite. If the base had moved to a merged chain in between, that no longer had the snapshot.

## How it was fixed

A fork now cites the chain of the checkpoint that is under way too, and takes the latest snapshot and the chains under one lock. So the snapshot that a volume names is always in a chain that it cites.
The test stops a checkpoint in the first of those two moments. The second no longer exists, and has no test of its own.
