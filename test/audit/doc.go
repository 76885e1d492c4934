// Package audit checks, from outside, the promises that torture does not:
// names, prune, the journal, heartbeats, the fence agent, files, lazy reads and
// backups.
//
// Users work while processes fail, and write down what they sent and got. The
// rules then read that record. The SDK and the CLI are used only where they
// make the promise; all else is plain JSON over HTTP. See docs/audit.md.
package audit
