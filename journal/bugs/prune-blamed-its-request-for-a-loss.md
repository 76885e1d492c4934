# Prune blamed its request for a loss

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestPruneKeepsTheLastGoodSnapshotWhileTheNewestIsLost`, `TestALostSnapshotDisplacesNoGoodOne`, `TestASquashWhoseCopyIsDamagedIsRefused` and `TestEncryption` in `test`
- **Cost:** A request with `only_if_intact` is refused with another reason than before.
- **Found by:** The promise check.

## How it showed

While a layer was lost, `prune --keep-last` rightly deleted nothing. But it exited with 2, which says that the command line is wrong. The promise check found it.

## What caused it

The checks behind `only_if_intact` answered `invalid_argument` for an alarm, a lost object and a key that does not open.

## How it was fixed

They answer `layer_condemned` for the first two, and `wrong_key` for the last, so `prune` exits with 4. Every SDK already knows both reasons.
The three tests demanded exit code 2, and now demand 4. A deletion whose `replaced_by` cannot be restored is still refused with `invalid_argument`, which names that field.

## Review

A second engineer read every use of the two reasons, and found none that takes the new refusal for a deletion. But `squash` still exited with 2 if the node refused its copy, as for damage or a changed expiry.
It now exits with 4, and the new test failed without that. The API's reason is unchanged, since the SDK moves the names back when it sees it.
