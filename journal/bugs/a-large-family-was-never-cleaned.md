# A rule never cleaned a large family

- **Status:** fixed
- **Tests:** `TestARuleCleansAFamilyThatIsLargerThanItsMemory` and `TestWindowsFindWhatUnlimitedMemoryDoesOrSayThatTheyHaveNot` in `internal/tenancy/retention`
- **Cost:** A pass over such a namespace lists it twice, and once more for each 45,000 snapshots of the group. Beyond about three million it misses some, and says so.
- **Found by:** A model that tested cb26539d.

## How it showed

A namespace kept some 45,000 snapshots with equal labels. Older checkpoints whose VMs had saved again stayed for good, `abandoned_after` did nothing, and neither a plan nor `status` said so.

## What caused it

A selector forgets a family's oldest snapshots beyond a quarter of its memory. Every pass forgot the same ones.

## How it was fixed

Such a group is judged again in windows of dates, newest first, with one listing for each. Only newer snapshots decide about a snapshot, so a window needs just a summary of the earlier ones: each line's furthest covers and its activity, and each family's tip.

The summary keeps only the lines on which an older snapshot has a place. A table of fixed size, like a Bloom filter of dates, says which those are. If they still do not fit, it forgets some by a hash that differs in each pass. A snapshot on a forgotten line counts as alive. The plan is then `incomplete`, and the pass fails, so `status` shows `retention_waiting`. So it is after 64 windows, a bound that leaves other namespaces their turn.

| Design | Outcome |
|---|---|
| Keep less of each snapshot | Not built. It only moves the limit. |
| Divide the family by writer | Not built. Descent crosses writers, so a living branch could pass for abandoned. |
| List the descendants of each window until no more are found | Not built. It takes several listings for a window, and a template's forks fill the memory. |
| Windows with a summary | Chosen. |

On 3,000 random families of 200 snapshots, the windows never found a snapshot due that unlimited memory does not. A first version missed 162, because a ranking did not note the covers of its oldest date. After that, every complete run found the same.

## What is left

`TestARuleExaminesAGroupOfAnySize` shows the bound of 64 windows, and is marked as open. No fix was built. Without the bound, the work grows with the square of the group and holds up other namespaces. A pass that went on from the last one's summary would delete on stale knowledge.
