# A plain resume ended an alarm

- **Status:** fixed
- **Tests:** `TestOnlyItsOwnFlagEndsAnAlarm` in `internal/shard`
- **Cost:** Ending an alarm always takes `--alarm`.
- **Found by:** A model that tested cb26539d.

## How it showed

A script paused and resumed. A layer was then found missing, and the script repeated its `gc resume`. Deletion went on while the layer was still missing.

## What caused it

`--alarm` was needed only while an operator's pause stood beside the alarm.

## How it was fixed

An alarm needs its flag whatever else is paused, as in [the case of an unclean stop](a-plain-resume-vouched-for-an-unclean-stop.md).

The pause of `gc accept-loss` still needs no flag. An operator began it, and its end waits for every agent.
