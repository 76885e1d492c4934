# A power cut stopped deletion until an operator came

- **Status:** fixed
- **Tests:** `TestBareCallsOutlastTheLossOfAllDisksWithNoOperator` in `test`
- **Cost:** That of [the fix for lost holds](an-answered-hold-was-lost-without-a-ticket.md).

## How it showed

A model that tested cb26539d found this in the documents. If any caller with no ticket had pinned in the last week, a crash of all nodes kept every older layer until `gc resume --unclean-stop`.

## The cause and the fix

The shard could not know whether such a caller had lost a hold. Now none can, so a doubt ends by itself once the ticket holders have answered. The torture test and the promise check no longer vouch for anybody by default.

A silent ticket holder still keeps the older layers until it returns or is fenced. It may be running a VM on them, so that is as it must be.
