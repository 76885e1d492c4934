# A generation ID for each fork

## The problem

A model that played a user forked one sandbox 99 times, and its children read three distinct values from `/dev/urandom`. The guide said to refresh each fork, but nothing failed if one did not.
[An earlier entry](suspicions-about-vmms.md) had rejected the device `vmgenid`, since it does nothing on `microvm` and would change the machine of saved VMs.

## The choice

`volume qemu` adds the device wherever the machine can use it. The second objection was wrong: QEMU loads a state that lacks a device's section, so an older VM resumes with the device, and has no use of it until it boots again.
Firecracker has always had the device.

A capture notes in `.tidemark.vmm` whether the state has the ID's address in the guest. A resume without that note says that the VM shares its randomness.

Ten forks of one checkpoint each read eight bytes twice, a second apart. The guest was Debian's Linux 6.1.197, on `q35` under QEMU 7.2's emulation, about 45 s after its boot.

| | Distinct first reads | Distinct second reads |
|---|--:|--:|
| Without the device | 1 | 1 |
| With it | 10 | 10 |

The first trial took its checkpoint five seconds after the boot, and showed ten distinct values either way. A young kernel reseeds every few seconds, so that control proved nothing.

## Other options

| Option | Verdict |
|---|---|
| Add it on `microvm` too | QEMU puts no ACPI table for it there. It would only keep 0.3 from resuming those VMs. |
| Read the state at each resume, and keep no note | It is exact for older snapshots too, but puts a fetch before QEMU's start. A VM that 0.3 saved with its owner's own device gets a needless notice instead. |
| Refuse to resume a VM with no ID | Most resumes are no forks, and every saved `microvm` would stop working. |
| Write a seed into the guest's memory | It needs each kernel's symbols. |

## What is left

`microvm`, and kernels without the driver, still need `refresh`. The host cannot see whether a guest has the driver. A busy reader can also [share bytes](real-vmms.md#refreshing-a-fork) in the moment before its kernel reacts.
Only a program in the guest, which the host waits for, closes all three.
