# Long namespaces in grants stopped the writes of other tenants

- **Bugs:** S5
- **Status:** fixed
- **Tests:** `TestALongNamespaceInAGrantStopsNoOtherTenant` in `test`, `TestReportsOfLongAccountsFitInARequest` in `internal/catalog/tenants`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After 1,600 calls under namespaces of 5 KB, a shard's report of usage was too large for ever, and other tenants could neither publish there nor set rules. With PostgreSQL each such call failed a commit.

## What caused it

The limit of 255 bytes was checked in a request, but not in a grant.

## How it was fixed

It is checked when a grant is signed or verified, and at each write under the terms of a hold, which may be older. A report is limited by its bytes too, for a cluster that has such accounts already.

## Review

A second engineer added the test of a report's size. With 1,600 accounts of 8 KB, each report fitted in a request, and together they covered all accounts.
