# Pins in a full bucket use the ballast faster than it is released, so releases and deletions wait for minutes

- **Bugs:** pins-outrun-the-ballast
- **Status:** fixed
- **Tests:** `TestGrantsInAFullBucketLeaveRoomForHeadsUntilTheNextPieceIsDue` in `internal/store`
- **Cost:** In a full bucket, a heavy load of pins and names gets `unavailable` earlier, and so do restores.
- **Found by:** A tester (a model).

## How it showed

Three nodes had a full bucket with 1 MiB of ballast. Nine callers pinned for 110 s, and one released older holds. From about 35 s to 65 s, and from about 71 s on, no release was answered. `rm --now` then took 18 s.

## What caused it

Each piece of ballast falls due after twice as long as the last, [so that late uploads cannot take it all](../full-bucket.md). Pins filled the room of one piece before the next was due.
No head could be written until then, and [the last quarter](the-log-used-up-the-ballast.md), at which pins are refused, was not yet reached.

## How it was fixed

In a full bucket each node has an allowance, from which it takes the growth of its heads. Without one, new grants and names are refused as in the last quarter, while the bucket still has room for the rest.
All nodes together may use a quarter of the piece that went last. At each look at the ballast, they may instead use a quarter of the pieces that are due.

In the same run, every release was then answered, and `rm --now` took 0.07 s. The callers got 7,900 pins, against 8,700.

| Option | Why not |
|---|---|
| Release the first twelve pieces at once | Late uploads could take them all, and the next is due after 512 s. |
| Refuse pins whenever no piece is due | A node that restarts begins the waiting again, so it would refuse even one restore for minutes. |
| An allowance that counts as used up only below zero | Each look allowed one more grant, and the test failed after a minute. |

## What is left

Each node counts from when it noticed that the bucket is full, so a head can still fail during the first seconds. Uploads, bases and the entries that never wait can also take a piece's room.
