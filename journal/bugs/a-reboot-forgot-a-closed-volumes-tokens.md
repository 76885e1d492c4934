# A reboot forgot a closed volume's tokens

- **Status:** fixed
- **Tests:** `TestARebootKeepsOnlyTheAnswersThatAreStillRight` in `internal/agent`
- **Cost:** One more sync when a volume with tokens is closed.
- **Found by:** A model that tested cb26539d.

## How it showed

After a reboot, the repeat of a checkpoint that had succeeded got `not_found`.

## What caused it

The receipts of closed volumes were not synced, and so counted only in their boot. A volume that a reboot dropped kept none.

## How it was fixed

They are synced and kept in both cases. So is the removal of the link from a name to them, when another volume gets that name.
