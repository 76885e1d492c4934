# An old leader deleted for good what was meant for the trash

- **Bugs:** trash-on-an-old-leader
- **Status:** fixed
- **Tests:** `TestNothingSkipsTheTrashDuringAnUpgrade` in `test`
- **Cost:** A deletion into the trash takes one more round trip, and two if it is relayed.

## How it showed

During an upgrade, `rm` and `prune` promised 30 minutes in the trash. A leader of the last release ignored the fields that it did not know, and deleted for good.

## The fix

Whoever sends such a deletion first asks the node for its protocol, and gets `unavailable` from an old one. Nodes relay through the same client, so the check reaches the leader.
A new rule's deletions and `SetTrash` have it too. The answer is not remembered, since a node can be rolled back.

The first test of those two showed that an old leader still took a new rule, and would have applied it with no trash. Such a rule now gets the same check, and shard 0 tells an old node's worker that it is paused.
Asking every shard before recording the rule was dropped: one dead shard would have kept a user from correcting a rule that deletes too much.
