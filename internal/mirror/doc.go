// Package mirror keeps a whole copy of a repository in other buckets. docs/internals/mirror.md has its rules,
// which the code cites as M1 to M7, and lab/model/mirror.go checks them.
//
// The work comes in rounds. One process plans a round (plan.go): it takes a time, stores each shard's writes up to
// that time, and divides the new layers into jobs. All processes do the jobs (crew.go, copy.go). If none has missed
// a layer, the round is whole (finish.go). What a whole round no longer needs is deleted after a delay (reclaim.go).
//
// All state is in the mirror's buckets, and only one object there ever changes: the record (record.go).
// So any process may be killed, frozen or run twice.
package mirror
