# Tools accepted stores in the wrong order

- **Status:** fixed
- **Tests:** `TestToolsRefuseStoresInTheWrongOrder` in `test`
- **Cost:** `backup list` needs every bucket to answer.
- **Found by:** A model that tested cb26539d.

## How it showed

`backup list` showed no time to go back to, and `doctor` passed a file on which every node exits.

## What caused it

Only a node compared a marker with its bucket's place.

## How it was fixed

`store.CheckOrder` uses the node's comparison. `doctor`, `backup list` and `recover --database` call it.
