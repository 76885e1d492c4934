package pace

import (
	"math"
	"slices"
	"time"
)

// memory is the age at which an event counts for 1/e.
const memory = 2 * time.Second

// recent counts events, and gradually forgets them.
type recent struct {
	count     float64
	at, since time.Time // of the last event; of the first after a long rest
}

// add returns the new count.
func (r *recent) add(events float64, now time.Time) float64 {
	rest := now.Sub(r.at)
	if rest > 3*memory {
		r.since = now
	}
	r.count = r.count*math.Exp(-rest.Seconds()/memory.Seconds()) + events
	r.at = now
	return r.count
}

// perSecond allows for events that have only just begun, and so have yet to fill the memory.
func (r *recent) perSecond(now time.Time) float64 {
	count := r.add(0, now)
	filled := 1 - math.Exp(-max(now.Sub(r.since), leastBetweenCuts).Seconds()/memory.Seconds())
	return count / (filled * memory.Seconds())
}

const (
	// slow is the latency at which a store is reported. No quicker reply counts as late.
	slow = time.Second
	// A reply is late if it takes lateFactor times as long as has been normal for about normalFor.
	lateFactor, normalFor = 3, 30 * time.Second
)

// latency follows how long a bucket takes to answer.
type latency struct {
	latest [9]time.Duration
	notes  int
	// usual is the median of the latest, so that a few lost or held replies do not move it.
	usual time.Duration
	// normal follows usual slowly. A bucket that stays slow whatever its load gains nothing from a low rate.
	normal time.Duration
	at     time.Time
}

// note takes one reply's time, and reports whether the bucket has lately become much slower.
func (l *latency) note(took time.Duration, now time.Time) (late bool) {
	l.latest[l.notes%len(l.latest)] = took
	l.notes++
	sorted := l.latest
	known := sorted[:min(l.notes, len(sorted))]
	slices.Sort(known)
	l.usual = known[(len(known)-1)/2]
	weight := min(now.Sub(l.at).Seconds()/normalFor.Seconds(), 1)
	l.normal += time.Duration(weight * float64(l.usual-l.normal))
	l.at = now
	return min(took, l.usual) > max(slow, lateFactor*l.normal)
}

// refusedReads has the objects whose reads were last refused. A store may answer 503 for an object that it has
// lost, and the tries to read that one show nothing about the bucket.
type refusedReads struct {
	objects [16]string
	at      [16]time.Time
	next    int
}

// repeats notes a refusal, and reports whether the same object was refused within the last minute.
func (r *refusedReads) repeats(object string, now time.Time) bool {
	if object == "" {
		return false
	}
	i := slices.Index(r.objects[:], object)
	repeated := i >= 0 && now.Sub(r.at[i]) < time.Minute
	if i < 0 {
		i = r.next
		r.next = (r.next + 1) % len(r.objects)
	}
	r.objects[i], r.at[i] = object, now
	return repeated
}
