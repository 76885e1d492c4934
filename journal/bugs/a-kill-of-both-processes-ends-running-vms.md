# A kill of both processes ends running VMs

- **Status:** open
- **Found by:** A reviewer of the documents (a model).
- **Tests:** `TestAVMsMemorySurvivesAKillOfBothProcesses` in `internal/agent`

## How it showed

With no systemd, both of the agent's processes were killed. A mapping of a volume's memory then got `EFAULT`.

## Cause

The kernel ends a FUSE connection with its last descriptor, and only those two had one.

## What is left

No fix was tried. A third process could keep the descriptor, but a kill of the whole group or container would take that too.
