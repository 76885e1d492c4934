# An import dropped what only a hold protected

- **Status:** fixed
- **Tests:** `TestAChainThatOnlyAHoldProtectedIsImportedOnce` in `internal/salvage/format4`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

By reading: a sealed chain with no snapshot was not copied.

## What caused it

The import walked only the snapshots.

## How it was fixed

Each such chain becomes a snapshot in `imported-holds`, labelled with its old layer's ID. A hold had no namespace, and `default` may have a rule. A link's hold counts too, which can keep a chain that was about to go. The test's rows are written by hand, since the stored sample has no such chain.
