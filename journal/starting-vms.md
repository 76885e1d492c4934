# The agent starts VMs

## The problem

A model that played an RL team wrote a daemon of 60 lines before it could start one VM on another host. Each of 99 forks then took three steps: open, launch and poll. That daemon had no authentication, and lost its VMs' processes when it crashed.

## The choice

The operator lists machines in a file, and a caller names one. [The VM's record](the-vms-record.md) gains the process that the agent has started.

- **A shell holds each VMM back until its record is stored.** If the server dies first, the shell's pipe closes and nothing runs. So no VMM exists that no server knows.
- **A volume runs one VM.** The record says that it has run or was stopped, so a late repeat of a start brings nothing back, and the call needs no token.
- **The server takes the steps of `volume qemu` itself;** see [below](#no-process-beside-the-vmm). Firecracker is attached as before, and booted from the list's `config`.
- **The VMM works in a directory of links to the volume's files.** The list then needs no placeholders, so no caller's text gets into the operator's arguments. Only listed files are linked, since a wrapper could load a tenant's `os.py`.
- **The console is a pair of named pipes.** Any server can open them, both VMMs put their serial port there, and a guest that prints without end fills no disk.

A step in a guest is not safe to repeat, and SDKs repeat every call. So each question has an ID, which is noted before it is sent. A ping goes first, since a guest that boots drops its input. Another follows, whose answer proves an earlier one lost without a timeout.

## Options

| Option | Verdict |
|---|---|
| The SDK starts the VMM | It works only on the same host, and three SDKs would each need the protocol. |
| Read the list when the server starts | This was built first. A mistake in it would then keep the next server from serving running VMs. |
| Run the VMM in the volume's directory | The server's child would enter the mount while its parent waits in `vfork`. A volume also takes no sockets. |
| vsock for questions | It needs a kernel module under QEMU, and Firecracker ends its connections at each checkpoint. |
| Plain lines for questions | A fork that was saved in the middle of a line would run half a command. Half a line is no JSON. |
| Store the answers | It would spare an error after a restart of the agent, for a write of up to 256 KiB at each step. |

## What failed

The second run of the example said that a VMM had exited, although it ran. `volume qemu` is a Go program, and runs QEMU from any of its threads. The first thread is a zombie meanwhile, which the agent took for an exit. `Process.HasThreads` now counts the others.

The first version checked a Firecracker's paths only after its load. But the load opens a drive for writing and creates a socket wherever the state says, as root, and its devices run while it is paused. So a pushed snapshot chose a path after all.
It now runs under Landlock. Parsing the state first would have needed each release's format, and a mount namespace would have kept the agent's mount busy.

## No process beside the VMM

At first a QEMU started through `volume qemu`, which left an opener beside it, and a Firecracker through `volume confine`. Each start of this program takes about 30 ms of processor time on a busy machine, and 2,500 page faults. Twenty forks paid that forty times.

| Option | Verdict |
|---|---|
| Turn aside during the program's initialisation, as the remapper does | 21 ms in place of 33, since most of the cost is in mapping the program. |
| Hold the collector off altogether for short commands | 24 to 27 ms in place of 32 to 35. The padding that delays the collector starts one collection itself. Not built, since only a timer could turn it on again. |
| The server answers QEMU's open | The listener would end with the server, and with it every balloon. The server would also open its own mount. |
| **A thread of the server installs the filters or the Landlock rules, starts the shell, and ends** | Chosen. Those belong to a thread, and its children inherit them. The main thread must be avoided, because Go never ends that one. |
| **One opener for all of a server's QEMUs** | Chosen with it. It gets each listener over a socket, and outlives the server until its last QEMU has gone. |

The shell opens the saved state, and an isolated thread opens the volume's directory for Landlock, so the server never waits for its own mount. A misfit is now a refusal with its reason, and no longer the last words of a process.
A VM in [a launcher's container](../docs/how-to/kubernetes.md#running-vms) still starts through the two commands, because the VMM's program exists only there.

## What was run

A firmware that counts ran under QEMU 7.2's emulation, and Debian in the example. The same counter ran under Firecracker 1.16.2, built from source without its seccomp filter, on a KVM without hardware support. The guide's two machines, with KVM and Linux, were not run.

The example's fleet gave these times in milliseconds, as the median and the worst of nine, on three cores of a busy machine. The calls went over TLS, and the guest was its Debian, with 256 MiB under emulation.

| | Open a new fork | `start` | First `ask` | Later, empty `ask` | `stop` |
|---|--:|--:|--:|--:|--:|
| Python, 1 sandbox | 28, 70 | 91, 96 | 127, 156 | 16, 20 | 9, 18 |
| Python, 10,000 sandboxes and 200 volumes | 22, 40 | 93, 100 | 130, 140 | 16, 18 | 10, 19 |
| TypeScript, 1 | 23, 33 | 90, 97 | 117, 128 | 15, 16 | 11, 20 |
| TypeScript, 10,000 and 200 | 20, 38 | 88, 106 | 118, 133 | 15, 17 | 11, 14 |

Go was not timed. It lists the host's volumes first, unless its caller gives an ID.

## What is left

- A load can still open any file for reading, and a tap, before the agent refuses it.
- The jailer needed no change of the agent. `deploy/jail.sh` binds the volume at its own path in the jail, and links the socket to where the agent expects it. Under Firecracker 1.16.2 with a seccomp filter, the counter was started, forked, rolled back after a kill of the server, suspended and resumed that way. No Linux guest was.
- In a container, the VMs need [a launcher](kubernetes.md#vms-that-the-agent-starts).
