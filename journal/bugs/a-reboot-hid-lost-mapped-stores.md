# A reboot dropped a volume with unsaved mapped stores as if it had been saved

- **Status:** fixed
- **Tests:** `TestARebootListsAVolumeThatMayHaveLostMappedStores` in `internal/agent`
- **Cost:** After a crash, the volume of every VM that was running must be closed, even if it had written nothing.
- **Found by:** A model that tested cb26539d.

## How it showed

The volume vanished with no error, and left its schedule's file behind.

## What caused it

Only the overlay was examined, and stores in a mapping had not reached it.

## How it was fixed

The durable notes of files that are open for reading and writing count too. Such a volume is listed with an error. If a suspension had saved it, the repeat still closes it and answers. The schedules of dropped volumes are removed.
