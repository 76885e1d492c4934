# A minority confirmed layers in a copy of the bucket

**Found by** a model that tested cb26539d.

**How it showed.** The store's address came to lead to a copy for three of seven nodes. They confirmed 34, 27 and 25 of 48 publishes into it. [The design](../witness-committee.md) predicted one in fifteen.

**Cause.** That figure is the chance of drawing both accomplices first. But a witness that is late is replaced, and a denial is always slower than a find, because it needs a listing too.
Once the two spares are asked, the chance is 6 in 15. After 250 ms everybody is asked, and the accomplices win whenever they are quicker. This is from reading, and a test with slow honest peers fails every time.

**Fix.** A seal that only a committee has confirmed also waits for a majority. The node's seals share that poll: one runs at a time, about one object of the newest batch.
Up to five nodes a committee is a majority, and nothing changes.

**Options.**

| Option | Verdict |
|---|---|
| Wait for the drawn witnesses, and never replace them | It leaves one in fifteen. |
| Have a majority look for each head | An answer does not wait for a head's witnesses, and heads are far more frequent than these polls. |
| A majority for every object | 13 HEADs for each at 24 nodes. Not built again. |
| A committee for every object, and a majority for one | Chosen. |

**Cost.** At 24 nodes a seal that comes alone takes 15 HEADs in place of 3, and one or two more round trips. 200 seals at once take at most 36 more than before. Capacity on many machines was not measured again.

**What is left.** Objects of the log still need only a committee.

**Review.** The sampled object may be in both buckets while another of its batch is only in the copy. The author thought that this needs a copy that is fed from the original.
[It does not](one-layer-vouched-for-a-copy.md).

**Tests.** `TestCommittees/NoMinorityVouchesForItselfByBeingQuicker` and `TestSealsShareTheirMajority` in `internal/store`. `TestTheCostOfASealDoesNotGrowWithTheCluster` asserted the old cost, and is now `TestASealCostsOneCommitteeAndOneMajority`.
