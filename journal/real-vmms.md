# Testing real VMMs, and refreshing forks

## The problem

No test had run Firecracker, or any VM under KVM. Trials with a real binary had found four faults that the stand-in hid, and a guide that failed when it was typed.
Those were then fixed against the stand-in alone. Also, eight forks of one QEMU guest had read the same bytes from `/dev/urandom`, and the guides gave no remedy.

## Which guest

Our machines' KVM is `kvm_pvm`. It runs a guest's user mode natively and interprets its kernel, so a stock Linux stops at the first instruction that the interpreter lacks.

| Option | What it shows | Its cost on three busy cores |
|---|---|---|
| A guest with no operating system, in user mode, under that KVM | Registers of two processors, KVM's dirty log, its faults on FUSE, and usable times | The guide takes 31 s |
| Linux, with Firecracker and the agent in a host that QEMU emulates | Drives, the network, vsock, balloons and pluggable memory | A boot takes 18 to 126 s, and a cold resume with its check 50 to 200 s |

Neither covers the other, so `lab/realvm` has both. One ELF file boots under both VMMs, since it also has a multiboot header.
CI runs neither: it has no Firecracker, may have no KVM, and fails a test that cannot run.

The guide starts Firecracker with no standard input, so a test cannot ask its guest anything. Editing the commands would have defeated the test.
So both guests check themselves until their first request, and the test waits for a new verdict after each block.

## What the real programs showed

- The fixes for persistent memory, unplugged memory and a `memory` of the wrong size held.
- The guide called the API before Firecracker had made its socket. It now waits.
- Its jailer could not load what its first section had booted, because of the drive's relative path. A link in the jail mends that, and the agent's check of drives follows it.
- Firecracker refuses with JSON, and the agent printed that with every quote escaped. The stand-in had refused with plain text.
- From its source: Firecracker writes no memory if it cannot write the state, and saving a vsock device writes to the guest's memory. The stand-in did neither.
- Under QEMU 10.0.2, one test waited for ever for the firmware to halt. That package gives `microvm` SeaBIOS, which spins, where 7.2's gives it qboot. The test now names qboot.

## A failure that is not explained

`devices.sh` has run once, and failed at its last step. A VM was loaded, saved before its first resume while packets arrived, and resumed on a host with an empty cache. It did not answer `check` within 300 s.
The agent and Firecracker logged no error. Three emulated hosts and other tests then shared three cores, and the scenario's earlier cold check had taken 200 s under less load.

A probe took the same kind of snapshot, and resumed it from restored files. That guest's disk made progress, its check was right after 29 s, and it answered a ping.
A second probe, with one move fewer, resumed it on a host with an empty cache, and had the three cores to itself. Its guest took page faults at a steady rate, and was right after 70 s.
So we guess that the guest was only slow, though a rare hang is not ruled out. The scenario and its limit are unchanged.
[Later runs](switching-tracking-on.md#the-scenario-that-had-timed-out) support that guess.

## Refreshing a fork

| Option | Why not, or why |
|---|---|
| Write a seed to `/dev/urandom` from a shell | It only enters a pool, which the kernel uses at its next reseed, up to a minute later. From the kernel's design; not measured. |
| VMGenID | Firecracker has it, but in trials a busy reader shared up to 921 reads between forks before the kernel reacted. Our QEMU guest has none. It sets no clock. |
| Firecracker's `clock_realtime` | It is for one VMM, one architecture and one clock source. Not run. |
| **A small program in the guest, to which the host sends the time and a seed** | It works under any VMM, and its return tells the caller that the fork is ready. |

It is an example and not a command of `tidemark`, since a guest should not need that large program. Its seed comes on standard input, where other users of the guest cannot see it.
Two forks without it read the same 16 bytes. Eight with it all differed, and each had the host's time to the second.
That control needed care: Linux reseeds after half its uptime, so forks of a young guest can differ by luck. The test waits for an uptime of 30 s, and reseeds just before the checkpoint.
