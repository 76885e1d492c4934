// Package catalog has the rules that keep a layer from being deleted while anything uses it.
// It does no I/O of its own, reads no clock and starts no goroutine. Each rule is a method
// of [Tx], and a shard's arbiter runs them one at a time and answers only after the commit.
// Comments cite the invariants of ARCHITECTURE.md as I1 to I16.
//
// # The life of a layer
//
//	open ──Seal──▶ sealed ──Condemn──▶ condemned ──Confirm──▶ deleted ──▶ forgotten
//	  └───────────Condemn────────────────▲
//
// A layer has a row in the catalog, and its bytes are objects in a bucket. It has three
// kinds of reference: a snapshot whose head it is, a hold, and a child that is not yet
// condemned. A hold is how a holder, which is one boot of one host, keeps a layer that it is
// uploading or reading. A child keeps its parent, so one reference protects a whole chain.
//
// # Why a layer is never deleted early
//
//  1. Every reference is a row under the layer that it keeps. It is written in the same
//     decision that finds the layer usable, which means open or sealed (grant.go, snapshot.go).
//  2. A reference ends only when its owner gives it up, or when its holder is fenced.
//     No hold ends because time has passed (fence.go).
//  3. Marking only proposes layers, so it may be wrong (mark.go). [Tx.Condemn] looks for
//     references again, and condemns in that same decision (collect.go). Decisions are in
//     one order, so a grant either came first and protects the layer, or comes later and
//     is refused. A condemned layer never becomes usable again.
//  4. The store deletes only what comes with a [Doomed]. That value is made only from a
//     committed, condemned row whose children are already deleted (proofs.go).
//  5. A copy of the catalog, such as a restored backup, lacks the original's newer references.
//     So a Doomed also needs a [Covered], which shows that this catalog still owned the
//     bucket after it had condemned the layer (proofs.go).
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
// holders), names, expiry, recovery (ownership, repair and losses), inspect and synthetic.
package catalog
