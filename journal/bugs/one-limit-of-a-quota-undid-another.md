# One limit of a quota undid another

- **Status:** fixed
- **Tests:** `TestSettingOneLimitOfAQuotaUndoesNoOther` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

Two commands for different limits both exited with 0, and one limit was unset, in 40 of 40 pairs.

## What caused it

The command read the quota, and replaced all of it.

## How it was fixed

`SetQuotaRequest.only` names the limits, and shard 0 merges them in its decision. The command still sends the others as it read them, since a node of cb26539d ignores the field. The other settings are replaced whole by design.
