# A reboot gave up a lost hold, and the layers under synced writes

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestSyncedWritesOutlastAPowerCutThatTakesTheirHold`, `TestTheLastBootIsNotFencedWhileARecoveredVolumeIsRefusedItsHold` in `internal/agent`
- **Cost:** A volume's first `fsync` also syncs the journal of holds, which was not measured. While a recovered volume is refused a hold, the last boot keeps all its holds and sandboxes, and a shard's doubt waits for its ticket.

## How it showed

A host opened a volume with a grant, and synced a write. Before the hold was in the bucket, the host and the nodes lost power, and the nodes lost their disks. After `recover`, the snapshot was deleted.
The host booted, was refused a new hold, and fenced its last boot. That ended the doubt, the layer was deleted, and the write could never be saved.

## Cause

The ledger erased the receipts of an earlier boot, since it was built when nothing outlived a power cut. So the lost hold was not restored, and the volume had none to cite.
The agent then took the refusal as a reason to stop waiting.

## Fix

1. `Journal.Recover` presents the receipt of an earlier boot's pin before it repeats that pin. It keeps the receipt until the shard has answered. No call or entry is new.
2. A volume's first `fsync` syncs the journal. The tester had killed processes, which left the receipt in the page cache. A real power cut took it.
3. The agent fences its last boot only once every recovered volume has its holds or is closed. It also used to go on to the fence when it was stopped during that wait.

| Option, not built | Why it lost |
|---|---|
| Take over the earlier boot's ticket | A copy of the disk would vouch for grants that only the original knows. |
| Only hold the fence back | The layers stay, but no grant reaches a deleted snapshot, so the host cannot save the volume. |

## Limits

If the journal cannot be synced, the `fsync` still succeeds, and only the third step protects the layers. A fence by an operator or a scheduler still ends that protection.
