# A plain resume vouched for an unclean stop

- **Status:** fixed
- **Tests:** `TestOnlyItsOwnFlagVouchesForAnUncleanStop` in `internal/shard`
- **Cost:** After an unclean stop, any other resume is refused until `--unclean-stop` has been given.
- **Found by:** A model that tested cb26539d.

## How it showed

The nodes crashed onto old disks, which lacked a pin. `gc resume`, with no flag and nothing paused, exited 0, and the held layer was deleted.

## What caused it

`recovery.Resume` ended everything, and `MayResume` listed the combinations that needed a flag. An unclean stop needed one only beside an operator's pause.

## How it was fixed

`MayResume` has one case for each reason, and no case looks at another reason. `Resume` no longer vouches.

A resume could also succeed and leave the other reasons. Its caller would then be told "running" of a shard that deletes nothing, so it is refused, with the flag that is missing.
