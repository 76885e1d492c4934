# An unreadable record ends a mapped image on a host with no witness

- **Bugs:** image-with-no-witness
- **Status:** fixed
- **Tests:** `TestAnImageOutlivesItsRecordWithNoWitness` in `volume`
- **Cost:** Lost data: a running VM's reads of its memory fail, and its layers are collected if no snapshot or other hold keeps them.
- **Found by:** the author of the fix for [an unreadable record of an image](an-unreadable-record-ended-a-mapped-image.md)

## How it showed

A memory file is mapped on a host that has no tmpfs for the witness. Its image's record cannot be read when a server starts. That server has no such image, so reads of it fail.
Its hold is released unless a volume's record names it too. The same happens if the witness has no copy yet, as when the tmpfs is new.

## What caused it

Only the record says which layers an image has, and which hold. The earlier fix serves the image from the witness's copy, and here there is none.

## Why it stayed open at first

The earlier fix was the attempt, and it needs a place that the disk's damage does not reach. With no copy, nothing can say what the file's bytes are.
Not tried, for lack of time: the server could keep all holds that no record names, as it does [for a volume](a-volume-with-no-readable-record-lost-its-holds.md), and make that image's reads wait for a repair.
The holds alone would not save the VM, which dies at its first failed read.

## The fix

The agent now refuses to start with no tmpfs. That leaves a tmpfs that is emptied, full or replaced while VMs run, so each image also keeps a spare of its record on the disk.
It takes the loss of all three copies to end an image. Making its reads wait was not built: the kernel also asks for the file's size, and a wrong answer discards the guest's own pages.
An image that an earlier version opened has no spare.
