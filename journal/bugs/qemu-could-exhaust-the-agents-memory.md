# QEMU could exhaust the agent's memory

- **Bugs:** S16
- **Status:** fixed
- **Tests:** `TestAnEndlessReplyKeepsTheAgentWithinItsMemory` in `internal/agent`, `TestHugeFirmwareAndDevicesAreRefused` in `internal/agent/vmm`, `TestAReplyWithVeryManyValuesIsNotDecoded` in `internal/agent/vmm/qmp`
- **Cost:** A VM whose firmware, or whose devices' state, has more than 16 MiB cannot be captured.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A QEMU answered with a string of 600 MiB, and an agent with a limit of 256 MiB took 1,120 MiB.

## What caused it

The agent read QEMU's messages, its firmware and its devices' state at whatever size QEMU chose, although a guest may have taken QEMU over.

## How it was fixed

A message may have 4 MiB, and the firmware and the devices' state 16 MiB each. Beyond that the capture fails.

## Review

A second engineer read every place that takes a size from QEMU. A reply within the 4 MiB could still list 1.3 million disks, which took over ten times that once decoded.
An answer may now have 65,536 values. The other bounds held, by reading.
