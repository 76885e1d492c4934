# A capture needed room for all changed memory

- **Status:** fixed
- **Found by:** A tester (a model) of the state disk's budget.
- **Tests:** `internal/agent/small_disk_captures_test.go`, `internal/agent/volume/offload_test.go`

## How it showed

A VM of 8 MiB on a disk of 6 MiB got `ENOSPC` from every checkpoint, and ran on.

## Cause

A capture goes to the overlay, because the VM must run during the upload. Nothing left the overlay until a whole checkpoint was published.

## Fix

A checkpoint with `--no-vm` already left a volume reading its memory from a second chain. An *offload* uses that: it adds the overlay's memory to that chain as a sealed layer,
records the chain, and has the overlay forget those blocks. The refused write waits for it, and is made again. No byte of the file changes, so no tracker and no VMM need know.
The catalog sees only what it sees of a merge.

| Option | Why it lost |
|---|---|
| Build the layer from a paused VM | Firecracker writes its memory itself, once and in order, and a layer is read three times. |
| Keep the rest in the agent's memory | The host has least to spare when its VMs are largest, and a restart would lose it. |
| Reserve each VM's memory when its volume is opened | Hosts would run far fewer VMs, and other programs can fill the disk anyway. |
| Publish half-made snapshots | Users, retention and a sandbox's head would see them. |

None of those was built. These needed care:

- A read that has found a block in the overlay must end before that block is freed. The overlay waits for earlier readers twice: before it changes the marks, and before it frees the data.
- A new volume's memory is in no layer yet, so its first delta inherits nothing. It must come to inherit all.
- Offloaded memory is still unsaved. The record counts it, so that `close` refuses.
- An untracked QEMU's pages first went to a buffer on the same disk, which no offload empties. With no room for two copies, they now go straight into the checkpoint, during the pause.
- A limit long enough for gigabytes would have kept a VM paused through an outage that had begun before. So the store must first take an empty layer.

## Cost

Nothing while there is room. Otherwise the memory is uploaded twice, read back from the store, and counted twice against the quota for a while. An untracked VM stays paused during the offloads.
In an outage of the store it is paused for 15 s before its checkpoint fails, and for longer if the outage begins meanwhile.
