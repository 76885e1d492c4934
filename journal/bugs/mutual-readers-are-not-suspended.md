# Two VMs that read each other's volumes cannot be suspended

- **Status:** fixed, for suspensions that overlap
- **Found by:** A tester (a model).
- **Tests:** `TestVMsThatReadEachOthersVolumesAreSuspendedTogether` in `internal/agent`

Each of two VMs has a file of the other's volume as a read-only drive. `volume suspend` gets `volume_in_use` for both, in either order, so it cannot drain their host. Nothing is lost.

Since [the fix for readers](readers-of-another-volume-were-misjudged.md), `saveAndKill` refuses while another VM reads the volume, because a suspension ends with a close.
Before, the first suspension of two QEMUs succeeded, and took the drive from the second. That was worse, so the refusal stays.

No fix was tried. It needs a suspension that ends its VM and leaves the volume open, or one of several volumes, and either changes the call.

## The way out

1. Pause the first VM, and run `volume checkpoint` on its volume.
2. End its VMM.
3. Run `volume suspend` on the second volume, and `volume close` on the first.

This was run with two QEMUs and with two Firecrackers, and needed no `--discard`. Once both volumes had been opened again under their names, both VMs resumed.

## The fix, in 0.4

Two calls that overlap are a suspension of several volumes. A reader that another suspension has paused no longer holds up the save and the kill. Only the close waits for it, so no VM that runs on loses its drive.
If the reader's own suspension then fails, the first VM has been saved and ended, and its volume stays open until a repeat can close it. A suspension on its own is refused as before.
