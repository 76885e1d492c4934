# Three suspicions about VMMs that were tried

Each came from reading. A model tried them with QEMU 7.2, or the stand-in for Firecracker.

| Suspicion | What happened | Decision |
|---|---|---|
| A booted Firecracker's first checkpoint is refused if its volume has changed many files. | It did not show. The volume made files until it got `ENOSPC`, and the checkpoint was right. Half of the reserve is enough for the list of captured pages. Making files during the capture was not tried. | `TestABootedFirecrackerIsSavedAlthoughItsVolumeMayChangeNoMoreFiles` stays. |
| QEMU's forks get no new generation ID. | With `-device vmgenid` on `q35`, the parent and two forks each had another ID, and each had its own in the guest's memory. On `microvm`, QEMU accepted the device, but the ID was nowhere in the guest's memory. Only the firmware ran. Debian's cloud kernel 6.1 is built without the driver. | The agent adds no device. It would do nothing on `microvm`, and would change the machine of saved VMs. Even with it, [forks share their first bytes](real-vmms.md#refreshing-a-fork). [The guide](../docs/how-to/forks.md) names the device. |
| Running VMs are lost if both of the agent's processes are killed without systemd. | That is so, as [the guide](../docs/how-to/agent.md#restarts-and-upgrades) says. QEMU died of `SIGBUS` once its guest touched new pages. Its disks could still be saved, and its last checkpoint resumed rightly. | Not changed. The kernel ends a mount with its last descriptor. A third process could keep one, as systemd does, but whatever kills two is likely to kill three. |
