// Package tenants counts what namespaces and hosts use, and keeps them within their
// quotas. Like package catalog, whose rules call it, it does no I/O and reads no clock.
// Nothing here can delete a layer or end a hold.
//
// Each shard keeps a balance for every account. It changes in the same decision as the
// thing that it counts, so no retry, failover or restore can make the two disagree.
// That is balance.go.
//
// Shard 0 keeps the ledger: every shard's last reported share of each account, the
// totals, and the quotas and retention rules. That is ledger.go. A shard reports the
// accounts that have changed, and hears of new quotas in the reply. That is report.go.
//
// A shard may use a little more than shard 0 has counted for it, and must reserve anything
// beyond that first. journal/quotas.md shows why usage then stays within 110% of a limit.
package tenants
