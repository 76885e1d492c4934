# A checkpoint undoes a pause that comes during its own

**Found by** a tester (a model), at cb26539d with Firecracker 1.16.2. **Fixed in part.**

**How it showed.** The owner paused a VM while a scheduled checkpoint had it paused. That succeeded, and the checkpoint then resumed the VM. Nothing was lost, since `--last` refuses a VM that runs.

**Cause.** Neither VMM counts pauses. QEMU's `do_vm_stop` sends no event for a VM that is stopped already, and Firecracker's `pause_vm` only sets its state again. Even a way to tell would leave a gap before the resume. So the owner's request must wait instead.

**Fix for QEMU.** `xen-save-devices-state` stops a running VM itself, and resumes only one that it has stopped. QEMU runs no other command meanwhile. The agent gives it a port as its output, and copies the last pages and freezes the disks while QEMU waits in `close`. It sends neither `stop` nor `cont`.

**Fix for Firecracker.** One thread serves all connections from a level-triggered epoll. From before its look at the VM's state until after its resume, the agent traces that thread, and removes other processes' events from what `epoll_wait` returns. The kernel reports those again, so a killed agent leaves nothing to put back.

An owner paused at random for 25 s, while checkpoints ran back to back. Each cell is one run on the real VMM.

| Pauses that were undone | Before | After |
|---|--:|--:|
| QEMU 7.2 | 9 of 260 | 0 of 258 |
| Firecracker 1.16.2, tracked | 8 of 251 | 0 of 245 |
| Firecracker 1.16.2, full snapshots | 7 of 80 | 0 of 77 |

In another run, 81 faults were aimed at the tracing: in turn a kill of the server, and `SIGSTOP` with `SIGCONT` for Firecracker. The guest and five forks were right.

**Other options.**

| Option | Why not |
|---|---|
| Send Firecracker the pause, the snapshot and the resume in one write | None of 255 other requests came in between, in 200 captures. But the snapshot is asked for even if the pause has failed, and then has [old registers](a-stalled-firecracker-saved-old-registers.md). The resume is sent before the agent knows whether the owner's pause came just before. And untracked captures have work to do between the requests. |
| Count how often the processors' threads wake, or watch their `immediate_exit` | That only narrows the race, and a signal or the owner's snapshot would leave the VM paused for good. Not built. |
| Disable the other connections in a copy of Firecracker's epoll | A killed agent would leave the API dead. Not built. |
| Give QEMU a pipe as its output | Nothing marks the last write, and saving a device may still change memory before that. Not built. |
| A pause through the agent | Owners would have to use a new call. |

**What is left.** The owner's pause is still undone in three cases.

- The agent cannot trace Firecracker, or QEMU cannot be held at a port. Refusing such a VM's checkpoints would be worse.
- The server is killed while it has a Firecracker paused. The owner's request is then served before the next server's resume.
- A suspension fails. Its pause lasts through the upload, which is too long to keep the owner waiting.

**Cost.** The owner's requests wait during a capture. Firecracker's API thread stops twice for each system call in the pause, and each of QEMU's short stops also saves its devices. [The review](#review) has the pause's length.

**Tests.** `TestAQEMUThatItsOwnerStopsDuringACaptureStaysStopped`, `TestAFirecrackerThatItsOwnerPausesDuringACaptureStaysPaused`, `TestAFirecrackersOwnerIsAnsweredIfTheServerIsKilledDuringACapture` and `TestAQEMUThatCannotSeeTheMountIsSavedAndOutlivesAKilledServer` in `internal/agent`.
`TestTheOwnersPauseDuringACaptureIsKept` shows the first case that is left, and is expected to fail.

## Review

A second model aimed faults at the pause, in about 180 checkpoints of the small guest: it killed, froze and reloaded the server, killed the caller, and stopped and killed the VMM.
The VMMs were QEMU 7.2 (also with `-runas` and `-sandbox on`) and 10.0.2 under emulation, and Firecracker 1.16.2 (tracked, untracked and jailed). Each VM that was not killed ran on, and each confirmed snapshot resumed with the right memory.
It found [one bug](a-full-firecracker-was-left-paused.md), with many clients. Waiting clients can also exceed Firecracker's ten connections themselves: with 20 of them, 5 of 7,690 requests were turned away.

These are the median pauses of two runs of 30 tracked checkpoints, after 256 page writes for each processor, on a busy machine. The second build also has the other fixes of that day.

| | Before | After |
|---|--:|--:|
| Firecracker 1.16.2 | 4.0 and 4.0 ms | 7.8 and 8.3 ms |
| QEMU 7.2 | 3.4 and 3.2 ms | 2.5 and 2.5 ms |

## In 0.4

`volume pause` waits for any capture, and takes over a suspension's pause, so none of the three cases undoes it. A pause that is sent straight to the VMM is still undone in them. No VMM records such a pause, so the guarantees now list that among their assumptions. See [the VM's record](../the-vms-record.md).
