// Package recovery has the rules for a catalog that may be wrong, because it is a copy,
// has lost commits, or disagrees with the bucket (I12 to I15).
//
//   - ownership.go and wait.go decide whether this copy of a shard owns the bucket, and
//     blocks.go gives it IDs that no other copy can have.
//   - phases.go and repair.go make a shard that has gone back in time agree with the others.
//   - losses.go notes missing and unexpected objects, until an operator accepts the loss.
//   - pause.go stops and resumes deletion, and backup.go exports and imports the rows.
package recovery
