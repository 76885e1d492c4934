# Suspend never ended if its VMM died during the upload

- **Status:** fixed
- **Tests:** `TestASuspensionEndsIfItsVMMDiesDuringTheUpload` in `internal/agent`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

The whole VM was the sandbox's head, but the suspension and each repeat failed. The advice, `--no-vm`, made a head without the VM.

## What caused it

The last look at the VMM failed, and that error came before the note.

## How it was fixed

If the process has exited and the volume is unchanged, the suspension goes on. A socket that does not answer is not enough, so the agent polls the process's handle. A signal would take a process that nobody has reaped for a living one.
