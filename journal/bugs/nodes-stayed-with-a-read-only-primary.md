# Nodes never left a PostgreSQL primary that had been made read-only

- **Bugs:** E7
- **Status:** fixed
- **Tests:** `TestNodesLeaveAnOldPrimaryThatIsReadOnly` in `internal/engine/postgres`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After a failover in which the old primary was stopped with `default_transaction_read_only`, no node moved in 40 s.

## What caused it

A node looked for another server only when its probe timed out, and this one failed at once.

## How it was fixed

It looks for another once its probes of one server have hung or failed for three seconds on end. A single failure is not enough, or a standby that was promoted by mistake could attract the nodes.

## Review
A second engineer read the change for failures that come and go, and for a change of server between two probes, and found no fault. No other faults were staged.
