package arbiter

import (
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
)

// Most of the cost of a commit does not depend on its size, so a busy shard cuts only one group in each
// beat. The beats are multiples of each other, and follow the wall clock. So the shards of a node cut together,
// and share its syncs and wake-ups (journal/batched-calls.md).
const shortestBeat, longestBeat = batch.ShortestBeat, batch.LongestBeat

// A pacer lengthens the node's beat while cores are short, and commits are slower than the quickest recent one.
// A network's jitter slows them too, so with cores to spare the beat only follows half a commit's time (journal/commits-in-flight.md).
type pacer struct{ quickest, average time.Duration }

func (p *pacer) note(commit time.Duration) {
	// The quickest rises slowly, so that a lasting change of the network or the disk stops counting as a shortage.
	const averageOver, forgetOver = 32, 4096
	if p.quickest == 0 {
		p.quickest = commit
	}
	commit = min(commit, p.quickest+2*longestBeat) // One stall is no shortage.
	p.average += (commit - p.average) / averageOver
	p.quickest = min(commit, p.quickest+(commit-p.quickest)/forgetOver)
}

// pause returns the time until the next beat.
func (p *pacer) pause(now time.Time, hasSpareCores bool) time.Duration {
	beat := max(shortestBeat, batch.NodeTempo.Beat(now))
	needed := p.average - p.quickest
	if hasSpareCores { // More than two commits in flight would cost packets, and save little of so long a wait.
		needed = p.average / 2
	}
	for beat < longestBeat && needed > beat {
		beat *= 2
	}
	return batch.UntilNext(beat, now)
}
