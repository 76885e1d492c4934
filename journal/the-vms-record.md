# The VM's record

## The problem

The agent guessed which process ran a volume's VM, from its open files and from three kinds of note. It forgot at each restart why a VM stood still. Four open bugs came from that:

- [A wrong socket](bugs/a-wrong-socket-killed-an-unattached-vm.md) saved and killed a VM with no drive, and the right one was refused for a VM that only shared a drive.
- [A QEMU stayed stopped](bugs/stopped-qemu-outlasts-its-server.md), since a new server could not tell it from one that had moved.
- [An owner's pause was undone](bugs/a-checkpoint-undoes-the-owners-pause.md), since neither VMM counts pauses.

## The choice

`internal/agent/vm` keeps one record for each volume: its VMM, whether its latest capture was the last, and whether the owner or a suspension has paused it. Two calls give it the facts that nothing else has. `AttachVm` is the user's word for a running VM, and `SetVmPaused` is a pause that the agent knows of.

The record is one block, overwritten in place. A last checkpoint must write it, and is needed most when the disk is full, where a new file and a rename would fail. Other checkpoints write nothing.

A new server makes the record of a volume that has none from 0.3's notes: an attached Firecracker, a prepared QEMU, a suspension's pause, or the socket of the last Firecracker that was saved. That one must still listen there.

## Options

| Option | Verdict |
|---|---|
| Save no VM that was not started or attached | This was the plan. But 0.3's guides let a user start a VM with a drive in the volume, and only name its socket. Writing that drive proves whose VM it is, so refusing it would gain nothing. Such a VM needs attaching only for `volume pause`. |
| Attach such a VM at its first checkpoint | A checkpoint that names no VMM would then change its meaning. |
| Let `volume firecracker` take a running VM | A user who meant to resume a saved VM would get a stranger's, with no error. |
| Record the drives too | A guest's drives can be replaced while it runs, so each capture must ask anyway. |
| Fold the notes of captures' pauses into the record | They work, and are written within the pause's preparation. It would only have added an upgrade step. |

The tests' fake Firecrackers had no drive, and so had all relied on the first bug. Each is now attached, or has a file open for writing.

## What is left

- A pause that goes straight to the VMM is undone in the same three cases as before.
- An owner who pauses through the agent and resumes through QEMU must `unpause` too, or the agent no longer resumes that VM after a full disk.
- The record was expected to close three more bugs, and does not. [A Firecracker that gives up on a pause](bugs/an-outage-ruined-a-firecrackers-pauses.md) is broken inside. [VMs that read each other's volumes](bugs/mutual-readers-are-not-suspended.md) need a suspension of several at once. [A restarted agent's problems](bugs/a-restarted-agent-reports-no-problems.md) need a field in the heartbeat.
