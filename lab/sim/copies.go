package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store"
)

// A site is a set of machines whose shards call each other. The original cluster's site is nil.
type site struct {
	shards [maxShards]*shardHistory
	// A partial site is a copy of only one shard. It calls the original cluster's other shards as
	// if they were its own, and sometimes their calls reach it in place of the original.
	partial bool
	// everybody says that all their calls do.
	everybody bool
}

// copies is the script of the family Copies, in which shards have several histories. Clients use any of them.
func (w *world) copies() {
	w.withCopies(oneOf(w, w.twins, w.besideOriginal, w.rivals, w.rivals, w.rivals))
}

func (w *world) withCopies(script func()) {
	w.chooseEngine(0.5)
	w.expectLosses()
	w.mix.distrustStore(w)
	w.mix.Weights["register"] = 4
	script()
	w.endFaults()
	w.eventually(w.unawareLoser)
	if w.reached[recordDeleted] != 0 {
		w.salvage()
		w.bucket.lied = false
		w.empty()
		return
	}
	w.keepOneCluster()
	w.bucket.lied = false
	w.fenceUnknownHolds()
	w.resolveOpenCalls()
	w.empty()
}

// twins creates two new clusters on one bucket. One of them must come to own every shard, with no
// help from an operator. Sometimes the second is a copy that was taken while the first was being
// created.
func (w *world) twins() {
	w.freshLoads = false // nothing is forwarded here
	w.begin()
	w.faults = oneOf(w, faults{}, w.mix.Faults)
	twin := &site{}
	copied := w.chance(0.5)
	if copied {
		w.sleep(w.upTo(8 * maxHop))
	}
	for _, c := range w.shards {
		from := newLedger().version
		if copied {
			from = c.ledger.version
		}
		w.startCopy(c, twin, from, w.upTo(2*maxHop))
	}
	w.reach(twinFounded)
	w.sleep(maxSlow)
	w.faults = faults{}
	if copied {
		for _, s := range []*site{nil, twin} {
			w.current.site = s
			w.registerNew()
		}
		w.current.site = nil
		return
	}
	w.eventually(func() string {
		lost := func(c *shardHistory) bool { return !c.grants() }
		if slices.ContainsFunc(w.shards, lost) && slices.ContainsFunc(twin.shards[:len(w.shards)], lost) {
			return "needs an operator: neither twin has all the shards"
		}
		return ""
	})
}

// besideOriginal runs copies beside a healthy cluster, so no copy may ever write the ownership
// record of a shard that runs. A copy of a shard that is down may, because nothing tells it from
// that shard's own restart. The family Rollbacks checks that it then breaks no promise.
func (w *world) besideOriginal() {
	w.bootstrapHealthy()
	w.copyHealthyCluster()
}

func (w *world) bootstrapHealthy() {
	w.punctual = true
	w.mix.Faults = faults{}
	w.mix.Weights["failover"] = 0
	w.bootstrap()
	for _, c := range w.shards {
		c.mustKeepRecord = true
	}
}

func (w *world) copyHealthyCluster() {
	w.client(0, w.work)
	w.sleep(w.upTo(w.mix.Span))
	place := &site{partial: w.chance(0.3)}
	originals := slices.Clone(w.shards)
	w.rand.Shuffle(len(originals), func(i, j int) { originals[i], originals[j] = originals[j], originals[i] })
	if place.partial {
		originals = originals[:1]
	}
	down := len(originals) > 1 && w.chance(0.6)
	if down {
		w.turnOff(originals[0])
		w.reach(originalDown)
		originals[0].mustKeepRecord = false
	}
	for _, c := range originals {
		w.startCopy(c, place, c.ledger.version, 0).mustNotWin = !c.off
		w.sleep(oneOf(w, 0, w.upTo(5*w.period())))
	}
	w.sleep(6 * w.period())
	for _, c := range originals {
		w.turnOff(place.shards[c.id])
	}
	if down {
		originals[0].off = false
		w.cutPower(originals[0])
		w.elect(originals[0], 0)
	}
	w.punctual = false
}

// rivals lets copies and old disks start and stop, in any order.
func (w *world) rivals() {
	w.bootstrap()
	events := []func(){w.runCopy, w.runCopy, w.rollBack, w.restartSome, w.loseRecord}
	for range 1 + w.rand.IntN(2) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.runCopy, w.runCopy, w.rollBack))
		for range w.rand.IntN(3) {
			w.client(w.upTo(w.mix.Span), oneOf(w, events...))
		}
		w.work()
	}
}

// runCopy starts a copy of one shard or of all beside the original, and some clients use it.
// Sometimes the original is restarted, is down, or cannot reach the bucket meanwhile.
func (w *world) runCopy() {
	place := &site{partial: w.chance(0.5)}
	originals := slices.Clone(w.shards)
	if place.partial {
		originals = []*shardHistory{w.anyShard()}
	}
	w.reachIf(place.partial && len(w.shards) > 1, copyOfOneShard)
	age := oneOf(w, 1, 1, 10, 100)
	stops := w.chance(0.2)
	if w.chance(0.2) {
		w.turnOff(oneOf(w, originals...))
	}
	outage := oneOf(w, 0, 8*w.period()+w.upTo(w.mix.Span))
	for _, c := range originals {
		if outage > 0 {
			w.cutOffFor(c, outage)
			for range 4 {
				w.client(outage-w.upTo(maxSlow), w.pinTemplate)
			}
		}
		if stops {
			w.writeFinalRecord(c)
		}
		w.startCopy(c, place, w.olderLog(c, age), w.stall())
		if stops {
			w.cutPower(c)
		}
	}
	w.current.site = place
	w.sleep(w.upTo(8 * w.period()))
	w.purge()
}

// olderLog returns a shard's rows as they were a random number of commits ago, and fewer than the
// given number.
func (w *world) olderLog(c *shardHistory, commits int) version {
	log := c.ledger.commit
	if log == nil {
		return c.ledger.version
	}
	for range w.rand.IntN(min(commits, log.depth+1)) {
		log = log.parent
	}
	return log.version
}

// startCopy starts another history of a shard from the given rows. That is a cold start.
func (w *world) startCopy(original *shardHistory, at *site, log version, after time.Duration) *shardHistory {
	c := w.newShardHistory(original.id)
	c.name = fmt.Sprintf("copy%d-%d", len(w.histories), c.id)
	c.site = at
	c.mayDoubt = w.answersEarly
	c.ledger.install(log)
	if at != nil {
		if !slices.Contains(w.sites, at) {
			w.sites = append(w.sites, at)
		}
		at.shards[c.id] = c
	}
	if w.chance(0.3) {
		c.skew = w.skew(false)
	}
	w.logf("%s starts from commit %d of %s, which is at %d", c.name, log.index, original.name, original.ledger.index)
	w.elect(c, after)
	return c
}

func (w *world) turnOff(c *shardHistory) {
	c.off = true
	c.endProcesses(errors.New("turned off"))
}

// loseRecord deletes an ownership record from a bucket, as a careless person might.
func (w *world) loseRecord() {
	shard := w.anyShard().id
	bucket := w.rand.IntN(w.bucket.count)
	w.logf("somebody deletes the record of shard %d from bucket %d", shard, bucket)
	w.bucket.records[shard][bucket] = store.Record{}
	w.reach(recordDeleted)
	if first := w.shards[shard].ledger.commit; first != nil && w.chance(0.3) { // Such disks have never had a record.
		for first.parent != nil {
			first = first.parent
		}
		w.replaceDisksOf(shard, first.version)
	}
}

// unawareLoser describes a running history that has lost the ownership record and still grants, or
// returns "" if there is none.
func (w *world) unawareLoser() string {
	for _, c := range w.histories {
		if !c.off && c.leader().serving && c.grants() && w.ownershipChecker.lacksRecord(c) {
			return fmt.Sprintf("granting without the record: %s has not noticed that it is foreign", c.name)
		}
	}
	return ""
}
