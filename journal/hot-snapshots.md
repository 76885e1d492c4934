# Lending a hot snapshot

This is a design. It is neither built nor modelled.

## The problem

Every pin of a snapshot is decided by its shard, and every pin by name asks shard 0 too. One shard has served 42,000 pins a second at best, and a template may get 30% of all references.
Forks of a sandbox are spread already, because each opens a link on its own shard. A deletion must still refuse every later pin.

## Options

Each lets another shard grant the hold, on a link to the snapshot's head. The link keeps the bytes, with no clock. They differ in how that shard knows that the snapshot is not deleted.

| Option | |
|---|---|
| Ask the snapshot's shard for each batch of pins | It needs no clock and no new row. That shard answers one empty commit for each borrower and beat, which is 50,000 calls a second with 200 of them. Each pin waits for two commits. |
| A loan as a row, which a deletion recalls | No clock either. But one dead borrower blocks the deletion, and a borrower that is recovered from the bucket may get its loan back. So a recall would wait for the bucket, and need a tombstone against a late grant. |
| **A lease, like [the all-clear](all-clear.md)** | Preferred. The lender answers each borrower twice a second, and a dead one delays nothing. |

## The lease

1. A shard that finds a snapshot popular says so in its replies, as it does for a parent. The SDK then sends its pins to a shard of its own choice, which the token names.
2. That shard takes a link, and asks the lender for the snapshot's row. It relies on the answer for 450 ms from its question, and checks that in each pin's decision.
3. A deletion, or a change of who may read it, first stops the answers. It waits until 500 ms after the last one, and only then commits. If it committed first, the lender would refuse a pin that a borrower could still grant afterwards.
4. A new leader of the lender assumes that the last one has just answered, for each snapshot whose row says that it is lent.
5. Shard 0 lends a popular name in the same way, so moving that name takes half a second.

The steps are those of the all-clear, with a deletion in place of a finding, and so are the mistakes that its model catches.
What is new, and needs its own model, is a repeat of a pin after the lease has ended, the lender's recovery from the bucket, and deletions by expiry and retention.
