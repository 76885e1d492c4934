package audit

import (
	"flag"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
)

var (
	elsewhere = flag.String("cluster", "", "the cluster.json of an empty cluster that somebody else runs and breaks")
	calm      = flag.Duration("calm", 0, "how long the load goes on after healing, with P5 asserted")
)

// TestMainJob checks P1 to P6. Its own cluster has TLS.
func TestMainJob(t *testing.T) {
	a := &audit{storms: *duration}
	if *elsewhere == "" {
		a.start(t, local.Options{Engine: *engine, Secure: true})
		a.users.Go(a.breakNodesAndDisks)
		a.users.Go(a.breakStore)
	} else {
		a.joinElsewhere(t)
		a.raceForNames()
		a.crashAgents("crashing1")
		a.crashAgents("crashing2")
	}
	a.mainJob(t, a.newChurn())
}

func (a *audit) joinElsewhere(t *testing.T) {
	file, err := clusterfile.Load(*elsewhere)
	if err != nil {
		t.Fatal(err)
	}
	a.join(t, file, os.Getenv("TIDEMARK_CREDENTIAL"))
	if len(list[holder](a, "ListHolders", "holders", fields{})) > 0 {
		t.Fatal("the audit deletes all that it finds, so it needs a cluster that no host has used")
	}
	for _, shard := range a.status().Shards { // a restored catalog may have lost its holders
		if shard.Collector.Layers > 0 {
			t.Fatal("the audit deletes all that it finds, so it needs a cluster that has no layers")
		}
	}
}

// mainJob churns, and then waits for the other users and the cluster's health.
func (a *audit) mainJob(t *testing.T, c *churn, work ...string) {
	a.repeat(2*time.Second, c.fenceOne)
	a.repeat(100*time.Millisecond, c.misspell)
	t.Logf("the load began at %v", a.began)
	c.run(a.stormy)
	a.users.Wait()
	a.heal()
	for _, n := range list[named](a, "ListNames", "names", fields{}) {
		a.point(n.Name, "")
	}
	a.dropAll("crashing", "")
	c.reckon()
	if *calm > 0 {
		span := a.begin(event{Op: "calm"})
		t.Logf("the calm began at Unix time %d", time.Now().Unix())
		c.run(func() bool { return time.Since(a.began) < span.Start+*calm })
		span = a.end(span)
		r := a.soFar()
		t.Logf("in the calm, p99 was %v for Pin, %v for AddLayers, and %v until a chain of 60 was gone",
			p99(during(r, span, "hold")), p99(during(r, span, "add")), p99(during(r, span, "reclaimed")))
		a.logStalls(t, append(during(r, span, "hold"), during(r, span, "add")...))
	}
	a.dropAll("", churned)
	a.awaitMatch("the bucket has no layer", a.unlikeBucket(nil))
	a.awaitMatch("the catalog has nothing", a.unlikeCounts(0, 0, 0, 0))
	a.readRecord()
	for _, e := range a.soFar().of("leak", "status") {
		t.Logf("at %v, after a wait of %v: %s", e.End.Round(time.Second), (e.End - e.Start).Round(time.Millisecond), e.Name)
	}
	work = append(work, "hold", "add", "save", "again", "fetch", "fence", "on record", "misspelt")
	if len(a.soFar().of("add")) > 1000 { // a short run may have no popular parent
		work = append(work, "forwarded")
	}
	a.judge(t, work...)
}

// logStalls names each second in which a slow grant was due, so that it can be compared with the probes of the machines.
func (a *audit) logStalls(t *testing.T, grants record) {
	slow := map[int64]int{}
	longest := map[int64]time.Duration{}
	for _, e := range grants {
		if took := e.End - e.Start; took >= 50*time.Millisecond {
			second := a.began.Add(e.Start).Unix()
			slow[second]++
			longest[second] = max(longest[second], took)
		}
	}
	t.Logf("the calm had %d grants, and %d seconds with a slow one", len(grants), len(slow))
	for _, second := range slices.Sorted(maps.Keys(slow)) {
		t.Logf("at Unix time %d, %d grants took 50 ms or more, and one took %v", second, slow[second], longest[second])
	}
}
