# Commands that hand over a hold filled the quota of holders

- **Status:** fixed, at the second try
- **Tests:** `TestCommandsThatHandOverAHoldLeaveRoomForTheAgent` in `test`; `TestAHoldThatIsTakenAfterTheListingSparesItsHolder` and the others of its file in `internal/shard`; `TestClosingAHolder` in `lab/model`
- **Cost:** With the default quota, one credential can start 400 new containers an hour, and not 500.
- **Found by:** A model that tested [the fix for containers' holders](containers-shared-the-holder-of-their-commands.md).

## How it showed

With a quota of 10 holders, each `push --hold` ran with a new state directory, and its hold was released.
The tenth got `quota_exceeded`, and so did the registration of the agent's next boot. That lasted for good. cb26539d passes.

## The cause

Beyond half of the quota, a command takes a holder for one run, which `retireHolder` fences only if it holds nothing. Nobody looked at it again.

## The first fix

The catalog lacked the fact that a holder will take no more holds. The command now says so when it ends. Shard 0 then asks about that holder's holds each minute, and fences it once no shard has one or is in doubt. It spares a holder with a ticket or with heartbeats.

That alone did not let the agent register, since a fenced holder counts for an hour more. So commands also leave the last tenth of the quota.

Two designs would have needed no new holders, and were not built. One holder for all handed-over holds would bring back the loss by a fence. Giving an emptied holder to the next command would let a late fence of the first container end the holds of the second.

## What that left

The rate of new containers is still limited, which it was not in cb26539d. A holder stays if its command's last report is lost. A hold that somebody takes by hand under such a holder, just as its last one ends, can end with the fence.

## The fence was undone

A model that tested it showed that last case on real processes, in one of two runs. With one shard frozen, it released such a holder's last hold, and pinned again under that holder. The pin was confirmed, and the fence then ended it, because shard 0 went by listings that were up to a minute old.

A lost hold is worse than this leak, so that fence was taken out. [The code is kept](../../lab/alternatives/fence-emptied-holders.patch). The agent still has its tenth, which is nothing below a quota of 10.

## The second fix

The listing is now only a hint. The fence is a two-phase commit, in numbered rounds. In an odd round each shard closes itself to the holder, and says in the same decision whether the holder is empty there.
A shard that may have lost holds says no. Shard 0 fences only if every shard has said yes in the present round, and no shard has joined meanwhile. After a no or a silence, the next round opens the shards again.
Each round is in the bucket before it is sent or answered, and a shard ignores earlier rounds. The model `closing` loses a hold if shards stay open, or if they obey a late round.

A pin on a closed shard gets `unavailable`, and its token stays undecided. So it ends in a hold that lasts, or in `holder_fenced`.

Two simpler designs were dropped unbuilt. Each shard could apply the real fence if the holder is empty there. But a hold on one shard would then leave the holder half fenced, and a salvage spreads a fence to all shards.
Closing for good would need no rounds, but a VM whose hold came just in time could then make no checkpoint on another shard.

It costs each shard one more write to the bucket for each such holder, and one more read of a row when it admits a holder that it does not remember. If shard 0 fails in a round, pins under that holder wait until a minute after it is back.
The simulation does not run these rounds. The rate of new containers is still limited, and a holder still stays if its command's last report is lost.

## Review of the second fix

A model moved holds between three shards under such holders, on real processes. It froze and killed nodes in the middle of rounds, also during an upgrade from cb26539d. Shard 0 fenced over 300 holders, and ended none of over 4,000 holds.
But [the command's own fence](a-command-fenced-its-holder-by-a-listing.md) still went by a listing.
