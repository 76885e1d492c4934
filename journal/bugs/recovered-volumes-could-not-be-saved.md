# Recovered volumes could not be saved

- **Bugs:** H3, H4, H7, H11, deleted-template-after-fence
- **Status:** fixed
- **Tests:** `internal/agent/recovered_holds_test.go`
- **Cost:** `volume extend` on a recovered volume waits for its holds, and may take its old sandbox's place for a moment.
- **Found by:** A model, as the tester of hosts. The last was its lead, which another model reproduced.

Each showed after a crash of the host, when the guide's steps were followed to save the synced writes.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| H7 | `--no-vm` failed after an earlier `--no-vm`. | It opened the chain of the omitted memory, which was deleted. | A checkpoint that omits the file again does not open that chain, and a recovered volume whose memory is lost forgets it. |
| H4 | With grants, a fenced host's sandbox got `not_granted`. | It needs two grants. The second released the first, which only a checkpoint would have used. | `extend` pins the base at once. |
| deleted-template-after-fence | The same, for a sandbox with no checkpoint whose template was deleted. | No snapshot was left for a grant to name. | With a grant for that sandbox, `extend` opens it, pins the base, and frees the place. |
| H11 | A renewed volume got `grant_lapsed`. | The reboot dropped the renewal's hold, so the new holds inherited the older terms. | The first pin cites the renewal's old hold first. |
| H3 | The agent advised `--as-is`, which saved an old VM beside a newer disk. | It did so whenever no memory was mapped. | It advises `--no-vm` if `memory` and `state` are unchanged and another file is not. |

Keeping the renewal as the volume's extension would not have fixed H11. A renewal names no snapshot, so its hold is on an empty layer, which cannot be pinned again.
The first fix still failed the tester's script in two runs of nine. A checkpoint just after the boot overtook the pin, and cited the base's old hold. A recovered volume's checkpoint now waits for its new holds.

## Limits

- A state of another name than `state` cannot be left out of a recovered volume. The advised `--no-vm` is refused, names the file, and says not to resume what `--as-is` saves. Remove the file from a volume of that snapshot.
- If a sandbox with no checkpoint has another writer already, the grant for it is refused. Wait for that writer's first checkpoint or its close.
