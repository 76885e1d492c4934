# A rescue guessed from names whether files were a VM's

- **Bugs:** rescue-drops-a-file-called-state
- **Status:** fixed
- **Found by:** Two testers (models). The third case was found by the model that fixed the others.
- **Tests:** `TestARescueKeepsADataFileCalledStateBesideAMemoryFile`, `TestARescueDropsNoStateThatMayBeData`, `TestARescueLeavesNoOutdatedVMToResume`, `TestARescueThatFailsKeepsTheStateForTheNext` in `internal/agent`
- **Cost:** A recovered volume whose `state` is of no known format needs `--as-is`, and room on the host's disk for a copy of that file. Its snapshot keeps the old memory, with any secrets in it.

## How it showed

Each case follows the agent's advice after a reboot, as the example scheduler does.

1. Beside a mapped memory file, a synced data file called `state` was dropped. `--as-is` was refused, so nothing could save it.
2. Data files `memory` and `state` were checkpointed with `--as-is`, and then only the disk changed. The rescued copy had zeros for the first, and lacked the second.
3. With no file called `memory`, a QEMU's whole stream in `state` was saved beside a newer disk, ready to be resumed.

## Cause

The agent decided by the files' names, and by which of them had changed.

## Fix

The checkpoint of a recovered volume reads the start of `state`.

| The file is | `--no-vm` | `--as-is` |
|---|---|---|
| A known VMM's, or was captured by an agent | Drops it, as before | Refused if the memory is lost, as before. Otherwise it renames a file with a VMM's mark if anything has changed. |
| Text, or another known format | Refused | Keeps it |
| Unknown | Refused | Renames it if the memory is lost, or if it is unchanged beside a file `memory` and another file has changed |

The new name is `state.recovered`. `--no-vm` is not refused where the agent has advised against it, with `keeps_state`. The example already sent `as_is` after a refusal.
Where `state` may be data, `--as-is` also keeps a mapped memory file as the last checkpoint had it, unless yet another file may be a state.

| Option, not built | Why it lost |
|---|---|
| `--no-vm` keeps the bytes under another name | It promises that no layer has the VM's secrets. |
| Rename every `state` | A real one would be of no use without its memory, and would make the next VM's checkpoints fail until it was removed. |
| Read the file to choose the advice | A listing would wait for the store. |

## Limits

- A mapped memory file with no `state` beside it is saved as zeros. The volume was opened with that file as a VM's memory, and its changes are never synced.
- A state that is encoded as text passes for data. So does one of no known format that was written since the last checkpoint, or has no file `memory` beside it, if no memory is mapped. The advice warns of those.
