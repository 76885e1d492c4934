# The flag for a salvage ended an alarm

- **Status:** fixed
- **Tests:** `TestOnlyItsOwnFlagEndsAnAlarm` in `internal/shard`
- **Cost:** `restored` no longer implies `alarm`.
- **Found by:** A model that tested cb26539d.

## How it showed

A shard that was never salvaged was paused by an operator and by an alarm. `gc resume --restored` ended both, and its question did not mention the alarm.

## What caused it

`MayResume` allowed everything as soon as it saw that flag.

## How it was fixed

Each flag covers [only its own reason](a-plain-resume-vouched-for-an-unclean-stop.md).
