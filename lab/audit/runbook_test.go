package audit

import (
	"strings"
	"time"
)

// This file has the steps that an operator takes after a restore or a forced start.

// findings are the differences between a shard's rows and the bucket.
type findings struct {
	UnaccountedObjects int `json:",string"`
	FoundBefore        string
}

// acceptLoss waits for the shards to settle, and gives up the uploads whose AddLayers was lost.
// They may have found no problem.
func (a *audit) acceptLoss() {
	a.operateOn("Settle", fields{}, nil)
	shards := len(a.status().Shards)
	for shard := range shards {
		var report struct{ Problems []string }
		a.operateOn("Check", fields{"shard": shard}, &report)
		a.expect("forced", "fsck finds nothing", strings.Join(report.Problems, "; "), "")
	}
	if a.cluster != nil {
		a.mustRun("gc", "accept-loss", "--yes")
		return
	}
	for shard, s := range a.status().Shards {
		req := fields{"shard": shard, "foundBefore": s.Collector.Losses.FoundBefore}
		for more := true; more; {
			var reply struct{ Next string }
			a.operateOn("AcceptLoss", req, &reply)
			req["from"] = reply.Next
			more = reply.Next != ""
		}
	}
}

// operateOn makes an operator's call, which may take long, and must succeed.
func (a *audit) operateOn(method string, req fields, reply any) {
	reason := noAnswer
	a.until(func() bool {
		reason = a.try(a.https, time.Minute, pick(a.nodes), "AdminService/"+method, req, reply)
		return reason != noAnswer
	})
	a.expect("forced", method, reason, "")
}

// acceptLateUploads gives up the objects of forgotten layers that landed after the loss
// was accepted. Any other late upload must go with no operator.
func (f *forcing) acceptLateUploads() {
	f.fsck()
	r := f.soFar()
	found := f.lookInBucket()
	forgotten := map[string]bool{}
	for _, e := range r.of("loss") {
		l := newLoss(e, r)
		for _, made := range r.of("layer") {
			_, stored := found[made.Got]
			if stored && l.forced(made.Layer) && l.during(made) {
				forgotten[made.Layer] = true
			}
		}
	}
	unaccounted := 0
	for _, shard := range f.status().Shards {
		unaccounted += shard.Collector.Losses.UnaccountedObjects
	}
	f.expect("forced", "only forgotten layers are unaccounted for", unaccounted <= len(forgotten), true)
	if unaccounted > 0 {
		f.acceptLoss()
	}
}
