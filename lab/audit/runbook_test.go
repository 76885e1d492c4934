package audit

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the steps that an operator takes after a restore or a forced start.

// An ownership says whether a shard's history owns the bucket.
type ownership struct {
	State   string
	Records []string
}

// findings are the differences between a shard's rows and the bucket.
type findings struct {
	UnaccountedObjects int `json:",string"`
	FoundBefore        string
}

// takeOver lets a forced shard replace the record of its lost commits, if it has met one.
func (a *audit) takeOver(shard string) {
	number, _ := strconv.Atoi(shard)
	var collector struct{ Ownership ownership }
	a.try(a.https, time.Second, pick(a.nodes), "AdminService/GetCollector", fields{"shard": number}, &collector)
	if collector.Ownership.State != "OWNERSHIP_STATE_FOREIGN" {
		return
	}
	// Either may fail while nodes restart. The caller waits until the shard has settled.
	if a.cluster != nil {
		a.command(nil, "force-start", "--yes", "--shard", shard)
	} else {
		a.call("AdminService/TakeOver", fields{"shard": number, "records": collector.Ownership.Records}, nil)
	}
}

// takeOverAll leaves the shards that were not forced alone. They must need no operator.
func (f *forcing) takeOverAll() {
	for shard := range f.recovering {
		f.takeOver(shard)
	}
}

// keepTakingOver is for times when the test itself waits for nodes to be ready.
func (f *forcing) keepTakingOver() (stop func()) {
	var stopped atomic.Bool
	var operator sync.WaitGroup
	operator.Go(func() {
		f.until(func() bool {
			f.takeOverAll()
			return stopped.Load()
		})
	})
	return func() {
		stopped.Store(true)
		operator.Wait()
	}
}

// acceptLoss waits for the shards to settle, and gives up what they have found. They
// may have found layers missing, which the lost commits deleted, but no other problem.
func (a *audit) acceptLoss() {
	a.operateOn("Settle", fields{}, nil)
	shards := len(a.status().Shards)
	for shard := range shards {
		var report struct{ Problems []string }
		a.operateOn("Check", fields{"shard": shard}, &report)
		others := slices.DeleteFunc(report.Problems, func(problem string) bool {
			return strings.HasSuffix(problem, "is missing or damaged") || strings.HasSuffix(problem, "is not whole on its own shard") ||
				strings.HasSuffix(problem, "so it counts as missing")
		})
		a.expect("forced", "fsck finds nothing but missing layers", strings.Join(others, "; "), "")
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
