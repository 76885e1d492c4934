// Package recovery has the rules for a catalog that may be wrong, because it is a copy,
// has lost commits, or disagrees with the bucket (I12 to I15).
//
//   - ownership.go decides whether this copy of a shard owns the bucket, answers.go makes
//     answers wait for that, and blocks.go gives it IDs that no other copy can have.
//   - losses.go notes missing and unexpected objects, and drop.go gives them up on an operator's word.
//   - pause.go stops and resumes deletion.
package recovery
