# A command fenced its holder by a listing

- **Status:** fixed
- **Tests:** `TestACommandThatEndsSparesANewHoldOfItsHolder` in `test`
- **Cost:** A holder for one run counts against the quota for about a minute more. It stays if its last report is lost, or if its ticket was not handed back.
- **Found by:** A model that tested [the two-phase fence](commands-fill-the-quota-of-holders.md).

## How it showed

`push --hold` ran under a holder for one run, and its hold's shard was cut off from the other nodes as it printed. Its caller pinned another snapshot under that holder, and then released the printed hold.
The holder was never empty, but the new hold ended. That happened in two of two runs on real processes, and not without the cut.

## What caused it

At its end the command listed the holder's holds, and called `FenceHost` if it saw none. One shard had answered before the pin, and the other after the release. Shard 0's first automatic fence had made the same mistake.

## How it was fixed

The command fences nothing. It reports its end, and shard 0's two-phase fence does the rest.

Sparing only a holder that has handed over a hold would cost less. But `attach` prints its hold too, and `tidemark holders` shows every holder.
