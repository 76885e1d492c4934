# Commands that hand over a hold filled the quota of holders

- **Status:** fixed in part; the automatic fence was undone
- **Tests:** `TestCommandsThatHandOverAHoldLeaveRoomForTheAgent` in `test`
- **Cost:** With the default quota, one credential can start 400 new containers an hour, and not 500.
- **Found by:** A model that tested [the fix for containers' holders](containers-shared-the-holder-of-their-commands.md).

## How it showed

With a quota of 10 holders, each `push --hold` ran with a new state directory, and its hold was released.
The tenth got `quota_exceeded`, and so did the registration of the agent's next boot. That lasted for good. cb26539d passes.

## The cause

Beyond half of the quota, a command takes a holder for one run, which `retireHolder` fences only if it holds nothing. Nobody looked at it again.

## The fix

The catalog lacked the fact that a holder will take no more holds. The command now says so when it ends. Shard 0 then asks about that holder's holds each minute, and fences it once no shard has one or is in doubt. It spares a holder with a ticket or with heartbeats.

That alone did not let the agent register, since a fenced holder counts for an hour more. So commands also leave the last tenth of the quota.

Two designs would have needed no new holders, and were not built. One holder for all handed-over holds would bring back the loss by a fence. Giving an emptied holder to the next command would let a late fence of the first container end the holds of the second.

## What is left

The rate of new containers is still limited, which it was not in cb26539d. A holder stays if its command's last report is lost. A hold that somebody takes by hand under such a holder, just as its last one ends, can end with the fence.

## The fence was undone

A model that tested it showed that last case on real processes, in one of two runs. With one shard frozen, it released such a holder's last hold, and pinned again under that holder. The pin was confirmed, and the fence then ended it, because shard 0 went by listings that were up to a minute old.

A lost hold is worse than this leak, so shard 0 no longer fences these holders. [The code is kept](../../lab/alternatives/fence-emptied-holders.patch). The agent still has its tenth, which is nothing below a quota of 10. A safe fence would have each shard refuse the holder's new holds before it is listed. That is left to try.
