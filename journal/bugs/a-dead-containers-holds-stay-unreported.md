# A dead container's holds stayed unreported

- **Status:** fixed
- **Tests:** `TestTheHoldsOfACommandThatDiedWithItsDirectoryAreReported` in `test`
- **Cost:** A command that takes holds makes one more call to shard 0 when it ends, for at most 2 s, and one every 10 s.
- **Found by:** A model that tested cb26539d.

## How it showed

A command is killed, and no later one runs with its state directory. Its holds stay until somebody fences its holder, and nothing says that this is needed.

## What caused it

Commands send no heartbeats, so their holders are never suspects.

## What was considered

Nothing can end those holds by itself, since a dead container looks like a paused one (I9). The fence by hand is [now safe](containers-shared-the-holder-of-their-commands.md).

Heartbeats cannot report them: a killed command would have the fence agent power its machine off, and a finished one would stay a suspect.

## The fix

A command says in `RegisterHost` that it runs, repeats that, and says when it has ended. Shard 0 keeps one row for the holder meanwhile. If the reports stop for `hosts.suspect_after` and the holder has holds, `status` shows `command_silent`.

A field of `Heartbeat` would not do, since an earlier node would ignore it and run the fence agent. A row for each run would go on reporting a killed `attach` after it was started again.

If a command's last report is lost and it has handed over a hold, `status` names its holder until that hold is released or another command ends there.
