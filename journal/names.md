# Names, labels and times

## The problem

`python:latest` must move atomically between snapshots on different shards, and there are no transactions across shards. Pinning it must work while it moves and its old snapshot is deleted. `prune` must spare named snapshots. None of this may add to the cost of a pin.

Names live on shard 0. Hashing them over the shards would move rows when a shard is added, and nothing else does. The price is that resolving a name needs shard 0, and one empty commit there.

## What deleting a named snapshot does

| Option | Why not |
|---|---|
| It succeeds, and the name dangles | `prune` could then only look before it deletes. A name that is set while it waits for "y" would point to nothing. |
| It removes the name too | The same race, and a typo deletes `latest`. |
| The name holds the chain, as a link does | Then a name outlives its snapshot's ID, labels and listing, and each move leaves a hold to release across failovers. |
| Every deletion asks shard 0 | It puts 3 million deletions a day on shard 0, and still races with a naming that has already checked its snapshot. |
| **It is refused, and only snapshots that were ever named ask shard 0** | Chosen (I11). |

These were reasoned, not built. `internal/catalog/name.go` has the steps. A flag "was named" on the snapshot is not enough: shard 0 says "no names", the name is set, and the deletion goes ahead. So the flag is a number, the ticket, and shard 0's answer voids it. Nothing needs undoing if either side dies half way. A stale stamp costs a later deletion one call, and an unused ticket is dropped at the horizon.

The model `name` has 366 states and five broken variants. The shortest trace to a dangling name takes 4 to 9 steps. The simulation catches the same five in the real code, at seeds between 6 and 138.

`SetName` has a token. Without one, a retried swap would report `name_moved` for its own success, and a late copy of a plain set would move the name back.

## Pinning a name

The SDK resolves, pins, and starts again if the snapshot is gone. With I11, "gone" means that the name has moved, so each repeat follows somebody's progress. `Pin` itself does not take names: a retry could resolve to another shard, where its token is unknown, and grant twice.

`NamesUnderFire` uses a name as a counter, with three writers that delete each old snapshot at once, three readers, and three workers that name and delete one snapshot at the same moment, while each node is killed in turn. Its first run had 259 swaps and 1,726 pins, no error, and a count of 259.

## Labels

Each label costs one index row with a 17-byte key: a hash of the namespace and the label, and the serial. A label can be a kilobyte, so it is not in the key, and the listing checks the row. Several labels are intersected by seeking in each index in turn, so no statistics are needed to find the rarest. A page that runs out of seeks ends early, with a token.

Listings used to be read inside the arbiter's order. With sizes, a page of 1,000 is several thousand reads, so it is now read outside, after an empty commit. A size is summed from the chain when it is asked for, and stored nowhere.

## When a snapshot was made

The row already has its token, and a token has a time, so the usual cost is no bytes. But that is the caller's clock, which may be up to a window behind, and `prune --older-than 30m` would delete a new snapshot. The node's clock alone can be wrong by any amount. So the time is the later of the two, and the difference is stored only when it is over a second. One wrong clock can make a snapshot look young, but not old.

The first version left the time out of `Publish`'s reply, and put sizes into `GetSnapshot`'s. An existing test requires the two to describe a snapshot identically, and it is right: now all replies have the time, and only a listing that asks has sizes.

## Not done

- A size counts shared layers in each snapshot. What a deletion would free is not computed, so `prune` says "at most".
- `prune` keeps all the matching snapshots in memory, to sort them, and `snapshot list` reads all names.
- Listing by label was not timed on a large catalog.
