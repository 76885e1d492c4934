# Undoing a restore destroyed running sandboxes

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestUndoingARestoreWaitsForTheVolumes` in `internal/agent`
- **Cost:** After a recovery, `gc resume` waits while any agent reports a volume at risk, unless it is given `--abandon-volumes`.
- **Found by:** a tester of the operator's tools

## How it showed

A volume took a checkpoint in the restored cluster, and the restore was undone by the runbook. That layer was the volume's base, and was deleted under the VM. The volume lost its unsaved writes, and all later ones.

## What caused it

The runbook left out the step that saves volumes, and nothing but the runbook stood between the agent's report and `gc resume`.

## How it was fixed

`gc resume` [waits for the volumes that agents report](a-volume-whose-ancestor-was-lost-was-not-reported.md), and names their hosts. The runbook has the step.
