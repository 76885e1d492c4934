# A restart forgot an unfit store

- **Status:** fixed
- **Tests:** `TestARestartedNodeRemembersThatTwoConditionalWritesWon` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

After a restart the node deleted again in a store on which it had seen two conditional writes win.

## What caused it

The finding was only in memory, and a start's two races of each kind often miss the flaw.

## How it was fixed

A file in the node's directory keeps the finding until 64 races pass, as a running node demands. Running 64 at every start would need no file, and was rejected for its 320 PUTs on each cold start. A node with a new directory knows nothing of the finding.
