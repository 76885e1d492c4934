# A recovered Draft misreported its loss

- **Status:** fixed
- **Tests:** `TestARecoveredDraftSaysThatItsLayersWereLost` in `internal/agent`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

`Publish` said `layer_not_sealed`.

## What caused it

`Recover` builds the Draft on its successor's layers, which nobody has uploaded.

## How it was fixed

That refusal is `ErrLayersLost` if the Draft has a successor and no data. It is not marked as lost beforehand, since the earlier process may have uploaded the successor.
