// Package late keeps a request that was delayed from taking effect once the world has moved on (I17).
//
// A caller cannot withdraw a request, and no node can tell how long one has been on its way. So the request itself
// must say what its sender knew. No clock has a part in that. There are two ways to be late:
//
//   - Somebody has undeleted what the request would delete. Snapshots and sandboxes count their undeletions, and a
//     deletion states the count. A command's first read can be late too, so the count must come from its user.
//   - Another try of the same call has been refused, and its caller relies on that. The shard records the refusal
//     before it is told. A fence finds that record by its token, and a deletion must cite the latest.
//
// Like package catalog, it does no I/O. journal/late-requests.md has the reasons, and lab/model checks the rules.
package late
