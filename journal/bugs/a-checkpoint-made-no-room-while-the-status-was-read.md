# A checkpoint made no room while the volume's status was read

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACheckpointMakesRoomBesideABriefReader` in `volume/overlay`, `TestScatteredHolesKeepTheAgentWithinItsMemory` in `internal/agent`
- **Cost:** If more than half of a volume's budget for changes is used, its checkpoint waits up to 5 s for the reads that are under way.
- **Found by:** The second test, which failed twice on a busy machine.

## How it showed

A change was refused with the advice to take a checkpoint. Just after that checkpoint, the same change was refused again.

## What caused it

The changes that a checkpoint includes count against the budget until their last reader has gone. By reading, that was the agent itself, which adds up all the maps for a volume's status. The first test shows the same with any reader.

## How it was fixed

When the budget is short, the checkpoint waits a little for those readers. Ceasing to count the changes at once would let reads that hang keep any amount of memory. The first test failed without the fix.
