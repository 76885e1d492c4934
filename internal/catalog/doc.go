// Package catalog has the rules that keep a layer from being deleted while anything uses it.
// It does no I/O of its own, reads no clock and starts no goroutine. Each rule is a method
// of [Tx], and a shard's arbiter runs them one at a time and answers only after the commit.
// Comments cite the invariants of ARCHITECTURE.md as I1 to I18.
//
// The catalog is divided into shards, and every row is on exactly one. A shard's arbiter
// (package arbiter) is the one process that may change its rows, and it commits them to a
// replicated database called the engine. The collector (package collector) is the background
// task that calls the rules for marking, condemning and confirming. The store is the bucket's
// client. A serial is the number that identifies a layer, link, snapshot or hold on its shard.
//
// A decision is one run of a rule, whose writes are committed together or not at all. The
// engine refuses the commits of an arbiter that has been replaced, so a shard's decisions
// stay in one order across failovers (I1). A grant is a decision that makes a new reference.
//
// # The life of a layer
//
//	open ──Seal──▶ sealed ──Condemn──▶ condemned ──Confirm──▶ deleted ──▶ forgotten
//	  └───────────Condemn────────────────▲
//
// A layer has a row in the catalog, and its bytes are objects in a bucket. It is open while
// they are being uploaded, and sealed once they have been checked. A layer and its ancestors
// are a chain, whose last layer is its head.
//
// A layer has three kinds of reference: a snapshot of it, a hold, and a child that is not yet
// condemned. A hold is how a holder, which is one boot of one host, keeps a layer that it is
// uploading or reading. A child keeps its parent, so one reference protects a whole chain.
//
// # Why a layer is never deleted early
//
//  1. Every reference is a row under the layer that it keeps. It is written in the same
//     decision that finds the layer usable, which means open or sealed (grant.go, snapshot.go).
//     Finding a snapshot of the layer is as good, because that is itself a reference.
//  2. A snapshot ends when it is deleted, by a user or under a user's retention settings. A hold
//     ends when it is released or its holder is fenced, and never because time has passed (fence.go).
//  3. Marking only proposes layers, so it may be wrong (mark.go). [Tx.Condemn] looks for
//     references again, and condemns in that same decision (collect.go). Decisions are in
//     one order, so a grant either came first and protects the layer, or comes later and
//     is refused. A condemned layer never becomes usable again.
//  4. The store deletes only what comes with a [Doomed]. That value is made only from a
//     committed, condemned row whose children are already deleted (proofs.go). In case a reference
//     has been lost, a recount first checks that no other row rests on the layer (recount.go).
//  5. A copy of the catalog, such as an old disk, lacks the original's newer references.
//     So a Doomed also needs a [Covered], which shows that this catalog still owned the
//     bucket after it had condemned the layer (proofs.go). A catalog that takes the bucket
//     over, or finds that it has lost commits, is paused: it condemns and deletes nothing
//     until an operator resumes it.
//  6. A child on another shard is the child of a link, and the link has an ordinary hold
//     on the parent. So the steps above need no transaction across shards (link.go).
//  7. A request that is repeated or delayed is answered from the record of its token, and is
//     never decided twice (token.go). No ID is used twice, so a late DELETE hits nothing else.
//
// There is one exception. If a layer's bytes are lost and an operator accepts the loss,
// package recovery drops the snapshots and holds that depended on them.
//
// # The packages beside this one
//
// These rules import two of them. Package schema has the keys and rows. Package policy has
// quotas, encryption keys, snapshots' times and placement, and can refuse or forward a
// request but cannot end a reference. The others build on these rules: registry (shards and
// holders), names, expiry, recovery (ownership, pauses and losses), inspect and synthetic.
package catalog
