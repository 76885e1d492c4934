# `attach` forgot a name when it served its layer

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAttachRemembersANameAfterItHasServedTheLayer` in `test`
- **Cost:** The record of an address has the new, optional field `aliases`, which earlier versions ignore. A run that serves the same layer as a dead run, under another target, keeps its hold after SIGTERM until a client has read from it.
- **Found by:** the tester of the last fixes, from a lead of an earlier tester

## How it showed

An `attach` of a name was killed, a restore of the catalog lost its hold, and the name moved. The same command was then refused, with the advice to attach the layer.
That run was killed too. The first command was now accepted, so the VM could get another snapshot's bytes at the same socket.

## What caused it

The record of what an address has served had one target. The run of the layer replaced the name with the layer's ID.

## How it was fixed

While an address serves the same head, its record keeps the earlier targets too. Each of them is refused if it stands for another head.
