// Package expiry removes what has had its time: snapshots that retention has chosen, which
// it deletes just as a user would, and old tombstones. It never ends a hold.
package expiry
