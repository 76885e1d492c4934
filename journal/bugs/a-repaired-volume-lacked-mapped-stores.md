# A repaired volume lacked mapped stores

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARepairedVolumeIsNotCheckpointedWithoutItsMappedStores` in `internal/agent`
- **Cost:** A volume that a server could not adopt while a file was open for reading and writing needs `--accept-loss` once after its repair.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

A volume's directory was moved out of the state directory, and the server restarted. It called the volume damaged, and the writeback of a mapping failed. The directory was put back, and the next server adopted the volume.
An ordinary checkpoint then succeeded without any of the 2,048 pages that the mapping still showed. This needs no old kernel.

## What caused it

A broken volume has no files. So their writebacks failed as those of a removed file do, with no note of the loss.

## How it was fixed

A server that finds a volume broken notes that each file that is open for reading and writing may lack stores, as it does after a kill without resends. Accepting that loss saves what the page cache still has.
If the state directory has no room for that note, the server only logs an error.
