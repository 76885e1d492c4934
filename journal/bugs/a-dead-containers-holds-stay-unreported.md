# A dead container's holds stay unreported

- **Status:** open
- **Tests:** `TestTheHoldsOfACommandThatDiedWithItsDirectoryAreReported` in `test`, which is expected to fail
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A command is killed, and no later one runs with its state directory. Its holds stay until somebody fences its holder, and nothing says that this is needed.

## What caused it

Commands send no heartbeats, so their holders are never suspects.

## What was considered

Nothing can end those holds by itself, since a dead container looks like a paused one (I9). The fence by hand is [now safe](containers-shared-the-holder-of-their-commands.md).

Today's heartbeats cannot report them: a killed command would have the fence agent power its machine off, and a finished one would stay a suspect. That takes a watch which ends with a directory's last hold, and which the fence agent ignores. It was not built.
