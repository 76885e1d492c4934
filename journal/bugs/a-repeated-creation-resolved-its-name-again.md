# A repeated creation resolved its name again

- **Status:** fixed
- **Tests:** `TestACreationIsRepeatedAfterItsTemplatesNameHasMoved` in `test/sdk`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The repeat got `token_mismatch`, although the first try had made the sandbox.

## What caused it

Python and TypeScript resolve the template's name for each call, and the node compared the ID.

## How it was fixed

They send the name as `source_name`, and the node compares that. A removed name is sent too, and gets the answer that its token has. Having the node resolve the name would have tied each creation to shard 0. `sign_grant` with a name and an old token still signs for the present snapshot.
