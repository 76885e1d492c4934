# One fault of the store blocked `keys add-root`

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAddingARootKeyOutlastsAFaultOfTheStore` in `test`
- **Cost:** None.

## How it showed

One 503 on the keyring's PUT failed the command. Each later run was refused until its claim, `roots/N`, was deleted by hand. That was so in both of two runs.

## Cause

The claim was repeated after a fault, but the keyring's write that follows it was tried once.

## Fix

`keys add-root`, `keys rotate` and `salvage` repeat that write with the same bytes and condition, through 15 s of an outage. If all tries fail, they read the keyring, since a reply may have been lost.

## Limits

A kill or a longer outage between the two writes still leaves the claim, and the next run says which object to delete. That is [the cost of the claim](a-root-key-was-added-to-a-keyring-that-had-gone-back.md): without it, such a run looks like a keyring that has gone back.
