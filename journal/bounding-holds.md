# Bounding a caller's holds

## The problem

A grant makes one hold, but a host may cite that hold to make any number more, and each carries the grant's terms. One host made
3,949 holds a second with 5 KB of terms each, which would fill the catalog's disks in hours. No quota may refuse a pin, because a tenant who
has used too much must still be able to resume its sandboxes.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Store the terms once for each grant | It makes the rows smaller, and no fewer. |
| Limit the holds that descend from one grant | A thief with a tenant's key signs more grants, and a user needs none. |
| Limit the holds of one holder | A machine may have 1,000 holders, so the limit would be too tight for one or too loose for all. |
| Count a machine's holds in its account | It is exact, but every pin and release would change another row in the shard's order, and each hold would have to name its machine. |
| **Add up a caller's requests in memory, and count its live holds only when the sum reaches the limit** | It is not exact. |

The limit is on the caller, and not on a namespace, so no tenant's usage can block a pin on an honest host. A caller that releases its holds
is counted once in about 45,000 pins on a shard, and its rows are read outside the order. One that stays at the limit is counted again
only after a pause of fifty times as long as the count took, up to 5 s.

The answer is `overloaded`, which decides nothing. A final refusal would write a token's row for each request of the flood, and would use up an
honest host's grant. It goes into the decision like a denial, so a retry of a granted pin still gets its first answer.

## What is not exact

- A new leader [counts a caller's holds](bugs/each-leader-allowed-more-holds.md) only once that has asked it for a 64th of the limit.
- The records of tokens are not counted. They expire, so the caller's rate and the token window bound them.
