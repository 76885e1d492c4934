# What a scheduler needs

A trial service built on Tidemark needed a timer of its own, a second QMP socket, a journal of tokens, and an admin's credential for a dead host.
An agent that was being drained also went on taking volumes. The options that lost below were rejected by reasoning, and not built.

## Suspending

The steps are: pause, checkpoint, note the snapshot, kill the VMM, close. They are in the agent, so every SDK has them.

| Option | Outcome |
|---|---|
| One token for all tries, as a checkpoint has | It loses work. The caller crashes after the checkpoint, the VM is resumed, and the repeat gets the old snapshot and kills the VM. |
| No record: a VMM that is gone counts as suspended | A VM that has crashed by itself would pass for saved. So would a volume that was discarded. |
| **A note between the checkpoint and the kill, trusted only once the VMM is gone** | Chosen. A VM that still answers is saved again, which costs a small extra snapshot. |

A capture's own pause note could not serve, because the next capture ends that pause. So a VM stays paused if the agent dies, until the call is repeated.
The VMM gets SIGKILL, since Firecracker has no call to exit, and a QEMU that quits may write to its disks.

Before the kill, the agent checks that the VM is still paused and the volume unchanged. It misses an owner who resumes *and* pauses the VM during the upload, if the guest writes to no disk meanwhile.

## Schedules

The agent keeps the timer, so checkpoints go on while the scheduler is down. A volume with no VMM and no changes is skipped.
The first version allowed a lifetime on any schedule, and a review found that the last checkpoint of an idle volume would then expire. A long outage
would do the same, so saving idle volumes too was no cure. Only a sandbox's schedule may have a lifetime, because a head never expires.

## Hosts

- **A key names its hosts,** as it names its namespaces. Deriving them from the grants that it has signed would let any signer claim any host.
  A lone `*` is refused, because admins' commands send no heartbeats, and so could be fenced while they run. Neither `even_if_alive` nor `rebooted` is open to such a key.
- **A cordon is a file on the host.** One in the catalog would need a copy on every shard and a check in every pin, and the scheduler can reach a host that it drains anyway.
- **A host's sandboxes are found by reading all sandboxes.** An index would add a write to every open and close. The holds know their sandboxes too, but a fence
  releases those, and a scheduler that crashed after its fence would find nothing. A sandbox's row keeps its fenced writer.

## Times

Each is one run, with all processes on three cores of a busy machine, and the store in memory. The example's times include about 0.3 s for starting Python.

| What | Small | Large |
|---|---|---|
| Import | One file, by the example: 0.5 s | The Debian guest, 207 MiB: 1.6 s |
| `suspend` of that guest under QEMU, with 1 GiB | Just saved by its schedule: 0.3 s | With 288 MiB of unsaved files: 2.4 s |
| The example's `drain`, with no VMs | 3 sandboxes with 4 KiB unsaved: 0.6 s | 32 with 16 MiB each: 5.4 s |
| Its `recover`, of a host that is fenced already | 3 sandboxes: 0.4 s | 32: 0.7 s |
| One shard's search for a host's sandboxes, in process | Among 21,000: 0.1 s | Among a million: 1.6 s |

A fence first waits for two missed heartbeats, or 20 s by default. The guest booted from its imported disk in 7 s, and its memory and files passed their checks after it was suspended and resumed.
