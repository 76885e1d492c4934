# Late requests

## The problem

In eight open bugs of 0.3, a delayed request undid a later one, or was refused for fear of that. Four lost data. Each bug's file ended alike: two histories send the same bytes, and need different outcomes.
The fixes so far had guessed which history was the true one. They used an undeletion's age by three clocks, five reads of that age, a memory of each client's own undeletions, a second's allowance in `rm`, and a wait of 20 s after a refused fence.

## The choice

The request must carry the fact that tells the histories apart, and the guesses go.

| What the request could undo | What it carries | What went |
|---|---|---|
| The undeletion of a snapshot, a sandbox or a checkpoint | The count of undeletions, **from its user** | Ages, in the catalog, three SDKs and the command line; the clients' memories; the stop of a namespace's deletion |
| The refusal of a fence, or of a release for another | A token, under which shard 0 records the outcome | The refusals in the leader's memory, and the second wait of 20 s |
| The reuse of a volume's name | [The volume's ID](bugs/a-checkpoints-token-reaches-a-later-volume.md), if its token has saved an earlier one | Nothing |
| The return of a name | `BeginChange`, for five minutes | The exception that let dates decide after an undeletion |

The count must come from the user, since a command's first read can be late as well as its request. That costs `@1` on an argument, and only for what has been undeleted. A program that deleted something by mistake can no longer delete it again by the same mistake.

A squash needs no count. A copy records its original's last undeletion, so a copy with the present one shows that its maker knew.

The models `command` (196 states) and `attest` (688) check the rules, and seven variants fail. They were written beside the code, and found nothing new. `acceptanceUnrecorded` shows why a token also records success: a release is accepted on shard 0 and carried out on another, and a second try could be refused in between.

## Programs that send neither

They stay safe, and are refused in these cases.

- An absent count is 0, and every age now reads as 0. So 0.3's command line deletes nothing that was undeleted, and its SDKs need `undeletions` for another client's undeletion.
- A sandbox's deletion may still leave the count out if the sandbox came back whole, with checkpoints. 0.3's SDKs go by the generation, and its command line by those checkpoints. A first draft refused that too, which gained nothing.
- All fences with no token for one holder count as tries of one call. After a refusal, the holder needs a token.

## What was planned, and kept

The plan was one rule for every change, a token and a revision, which would also replace `BeginChange` and `after_refusal`. Both stay. Neither has an open bug, and each is the only sign by which a request of 0.3 can be told from a late one.

| Without it, a node could | Result |
|---|---|
| Execute 0.3's `SetName`, rules and quotas as they come | [A late setting undoes a later one](bugs/a-late-setting-undid-a-later-one.md) again. |
| Refuse them | No program of 0.3 could set a name. |
| Execute 0.3's deletions as they come | [A refused deletion takes effect later](bugs/a-refused-deletion-took-effect-later.md) again; the variant `refusalForgotten` shows it. |
| Refuse them after a refusal, as with fences | A deletion gets `snapshot_named`, its caller removes the name, and can then never delete the snapshot. That is everyday use. |

Adding tokens and revisions beside them would have made two mechanisms of each. They can go in the release that stops serving 0.3.

## Other options

| Option | Verdict |
|---|---|
| An age for sandboxes and namespaces too | It closes three losses with no flag, but keeps the false refusals, and adds an age to two more calls in each SDK. |
| Ask for the count only for an hour after an undeletion, by the token's date | It compares a caller's clock with a node's. |
| Take the answer to `rm`'s question as the count | It is sound only at a terminal, so the same command would differ in a script. |
| One count for a namespace | Its snapshots are on every shard, so each undeletion would need shard 0. |
| Forget a refusal that had no token after a token window | Such a request has no date, so nothing bounds its delay. |

## What is left

- A release with no token is accepted on shard 0 and leaves no record. If the host is heard again before the hold's shard commits it, a second try can be refused while the first takes effect. It needs a node that stalls between those steps.
- The five minutes assume that no caller's clock is further ahead, as [all swaps without `BeginChange`](bugs/an-older-sdks-late-setting-undid-a-correction.md) do.
- A sandbox's count begins at the upgrade.

The models leave out the deletion of a sandbox that may omit its count. `TestADeletionNeedsTheCountWhereNothingElseShowsAnUndeletion` checks that rule.

None of this adds a read or a write to a deletion. A fence adds its token's row to the commit that it had. A release for another holder now waits for a write to the bucket on shard 0.
