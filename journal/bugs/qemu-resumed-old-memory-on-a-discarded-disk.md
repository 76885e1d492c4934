# QEMU resumed old memory on a disk that had been discarded

- **Bugs:** A14
- **Status:** fixed
- **Tests:** `TestQEMUIsNotResumedAgainAfterAnyChange` in `internal/agent`
- **Cost:** None.

## How it showed

A resumed guest zeroed half of its disk, and its QEMU died. The agent let another QEMU resume the old memory on that disk.

## What caused it

The agent asked whether the volume had unsaved bytes, which counts no hole, truncation or removal.

## How it was fixed

It asks whether any generation of the overlay has a change.

## What is left

The unsaved bytes in `volume list` still count only bytes that were written.
