# Known damage was not asked about

- **Bugs:** H5, H6, H8, H9, H10, sandbox-closes-in-silence
- **Status:** fixed
- **Tests:** `test/known_damage_test.go`, `internal/agent/lost_layers_test.go`
- **Cost:** A push with a cache makes one more request for each ancestor: 57 and not 0 at that depth. Closing a sandbox's volume that has saved work takes a request, and needs `--discard` while the catalog is down or waits for the bucket. A rollback asks the other shards. A false alarm holds up new sandboxes on its chain.
- **Found by:** A model, as the tester of hosts.

## How it showed, and what caused it

| Bug | What happened | Cause |
|---|---|---|
| H8 | `close` dropped a sandbox's volume whose head was known to be missing, though the volume could have saved it again. | It asked only if the last renewal of its hold had told of a loss. Schedules did the same, and a reboot never asked. |
| H5 | A rollback made a head on another shard's damaged layer, and the good head expired. `sandbox create` succeeded on damage too. | A rollback had its own copy of a publish's check, which left out other shards. A creation had only a pin's check. |
| H9 | A push exited with 0 on an ancestor that was gone, or whose index was damaged. | It took the index from its cache, and stored the blocks that it could not confirm. But a reader needs every index. |
| H6 | `gc resume --alarm` hid and blocked snapshots that restored whole. | A dismissed alarm was stored just as a salvage's finding. |
| H10 | `copy` told no node of its source's damage. | It compares checksums itself, and made no report. |

## How it was fixed

`Tx.RequireIntact` is now the one check for whatever makes a snapshot, and a rollback asks the other shards as a publish does.
A creation, a close, a schedule and a reboot go by the answer that `GetSnapshot` gives as `missing`.
A finding records that it was dismissed, and then counts as an alarm does, except that deletion goes on.
A push reads all its ancestors' indexes from the store. A checkpoint reads those of the layers with which its host has had trouble.

## Options and wrong guesses

The options that lost were not built.

- **Failing a push at a 404** would have missed a damaged index, and an ancestor from which the push reads no block.
- **Building without the lost ancestor** needs all the data that lies in it, and a push has only its own files.
- **Reading every index at each checkpoint** would add up to 60 requests, with a template's whole index, to each.
- A checkpoint's check comes after its upload. Any earlier, it would stop the rescue of a volume whose loss has been accepted.
- **Closing a sandbox's volume after 5 s of silence** was the first fix, because the guide promised closes in an outage. A second model showed the loss on real processes. The promise about data now wins: a close fails unless the catalog answers, and a reboot keeps the volume.
- A reboot after `gc accept-loss` dropped the volume too. Keeping every volume whose checkpoint is deleted would have left one behind for each sandbox that had moved on. So a reboot drops it only if the catalog says that its head layer is still sealed.
- The first fix to `close` still dropped the volume just after `gc accept-loss`. The checkpoint is then deleted, as it is when a sandbox moves on. We guessed that the hold had not ended yet. In fact it was in doubt, which its standing did not show. Now any answer but a confirmed hold counts.

## Limits

- A reboot also keeps a sandbox's volume whose deleted checkpoint has been collected, or is beyond the host's grants. It needs `--discard`.
- A checkpoint can be confirmed on damage that neither its host nor a node has met.
- An alarm that an earlier release has dismissed still counts as a salvage's finding, because its row does not say which it was.
- `agent warm` succeeds on a damaged layer. It fetches bytes without decoding them, and each later read checks what it uses. That was left as it is.
