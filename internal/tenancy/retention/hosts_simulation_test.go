package retention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A hostSimulation has several hosts open, save and close one sandbox, also between any two of
// retention's calls. It judges each deletion by the writes that each checkpoint has.
type hostSimulation struct {
	*movedSandbox
	seed   uint64
	random *rand.Rand
	acting bool
	// partitions says that a shard is at times cut off from the others while a host saves to it.
	partitions bool

	boots       [3]int // of each host
	volumes     []*hostedVolume
	checkpoints []*hostedCheckpoint
	stats       map[string]int
}

// A hostedVolume is the truth about a writer.
type hostedVolume struct {
	*testVolume
	host   int
	writes []*hostedCheckpoint // those that it was opened with, or has made
	closed bool
}

// A hostedCheckpoint is the truth about a checkpoint. Its Snapshot changes if it is squashed.
type hostedCheckpoint struct {
	*api.Snapshot
	by        *hostedVolume
	earlier   []*hostedCheckpoint // whose writes it has
	published int64
	gone      bool
}

func (v *hostedVolume) isOpen() bool { return !v.closed }

// supersedes reports whether a checkpoint has another's writes. Those of scripts are pushes, so they
// also go once they are not held, in favour of one that began after them.
func (k *hostedCheckpoint) supersedes(older *hostedCheckpoint) bool {
	v := older.by
	held := v.isOpen() && v.writes[len(v.writes)-1] == older
	return slices.Contains(k.earlier, older) || v.agent == saysNothing && !held && k.by.began >= older.published
}

func anyOf[T any](random *rand.Rand, all []*T, wanted func(*T) bool) *T {
	some := slices.DeleteFunc(slices.Clone(all), func(t *T) bool { return !wanted(t) })
	if len(some) == 0 {
		return nil
	}
	return some[random.IntN(len(some))]
}

func (s *hostSimulation) openOn(host int, from *hostedCheckpoint) *hostedVolume {
	snapshot := s.first
	if from != nil {
		snapshot = from.Snapshot
	}
	opened := s.open(fmt.Sprint("host ", host, ", boot ", s.boots[host]), snapshot)
	v := &hostedVolume{testVolume: opened, host: host}
	if from != nil {
		v.writes = append(slices.Clip(from.earlier), from)
	}
	s.volumes = append(s.volumes, v)
	return v
}

func (s *hostSimulation) save(v *hostedVolume) *hostedCheckpoint {
	n := s.nodeOf(v.base)
	if s.random.IntN(3) == 0 {
		n = s.nodes[s.random.IntN(len(s.nodes))]
	}
	if s.partitions && s.random.IntN(3) == 0 {
		n.Peers = cutOff{s.testCluster}
		defer func() { n.Peers = s.testCluster }()
	}
	saved := v.saveOn(n, s.random.IntN(4) == 0)
	k := &hostedCheckpoint{Snapshot: saved, by: v, earlier: v.writes, published: s.now}
	v.writes = append(slices.Clip(v.writes), k)
	s.checkpoints = append(s.checkpoints, k)
	return k
}

func (s *hostSimulation) close(v *hostedVolume) {
	v.close()
	v.closed = true
}

// endHost ends a volume's holder, by a reboot or by a fence.
func (s *hostSimulation) endHost(v *hostedVolume, reboots bool) {
	s.fence(v.holder, reboots)
	s.boots[v.host]++
	for _, other := range s.volumes {
		if other.holder == v.holder && other.isOpen() {
			other.closed = true
		}
	}
}

func (s *hostSimulation) act() {
	s.acting = true
	defer func() { s.acting = false }()
	live := s.live()
	v := anyOf(s.random, s.volumes, (*hostedVolume).isOpen)
	k := anyOf(s.random, s.checkpoints, func(k *hostedCheckpoint) bool { return live[k.Id].Namespace != "" })
	switch roll := s.random.IntN(100); {
	case roll < 10 || v == nil:
		s.openOn(s.random.IntN(len(s.boots)), nil)
	case roll < 55 || k == nil:
		s.save(v)
	case roll < 63:
		s.openOn(s.random.IntN(len(s.boots)), k)
	case roll < 73:
		s.close(v)
	case roll < 78:
		s.endHost(v, roll < 76)
	case roll < 90:
		k.Snapshot = s.squash(k.Snapshot, s.random.IntN(len(s.nodes)))
	case roll < 96:
		s.remove(k.Snapshot)
		k.gone = true
	default:
		s.pass(time.Duration(s.random.IntN(20)) * time.Minute)
	}
}

// retainWithFaults makes a pass, and judges what that has deleted.
func (s *hostSimulation) retainWithFaults(keepLast int) {
	goneBefore := map[*hostedCheckpoint]bool{}
	for _, k := range s.checkpoints {
		goneBefore[k] = k.gone
	}
	s.around = func(_ *testNode, name string, call func() error) error {
		// Nothing acts inside a deletion, because a squash would have to wait for that.
		for !s.acting && name == "ListShardSnapshots" && s.random.IntN(6) == 0 {
			s.act()
		}
		if !s.acting && s.random.IntN(30) == 0 {
			return errDown
		}
		return call()
	}
	sizes := Sizes{Page: 1 + s.random.IntN(4), Batch: 1 + s.random.IntN(3), Memory: 5000 << s.random.IntN(6)}
	_ = Apply(s.t.Context(), s, sizes, "default", s.now) // faults make it fail
	s.around = nil
	live := s.live()
	for _, k := range s.checkpoints {
		if _, found := live[k.Id]; found || k.gone {
			continue
		}
		k.gone = true
		s.stats["deleted"]++
		s.judge(k, keepLast, func(other *hostedCheckpoint) bool { return !goneBefore[other] })
	}
}

func (s *hostSimulation) judge(k *hostedCheckpoint, keepLast int, counts func(*hostedCheckpoint) bool) {
	var newer int
	superseding := []*hostedCheckpoint{k}
	for _, other := range s.checkpoints {
		if slices.ContainsFunc(superseding, other.supersedes) {
			superseding = append(superseding, other)
			if counts(other) {
				newer++
			}
		}
	}
	if newer < keepLast {
		s.t.Fatalf("seed %d: a write is lost: %s was deleted with %d newer checkpoints, of %d", s.seed, k.Id, newer, keepLast)
	}
}

// judgePrune judges what prune would delete.
func (s *hostSimulation) judgePrune(keepLast int) {
	due := s.prune(&api.PruneRequest{Rule: &api.RetentionRule{KeepLast: int32(keepLast)}, DryRun: true})[api.PruneDue]
	for _, k := range s.checkpoints {
		if slices.Contains(due, k.Id) {
			s.judge(k, keepLast, func(other *hostedCheckpoint) bool { return !other.gone })
			s.stats["pruned"]++
		}
	}
}

// finish opens the sandbox on a new host, and wants only that one's checkpoints to be left once the other branches are old enough.
func (s *hostSimulation) finish(keepLast int) {
	s.partitions = false
	s.pass(2 * window) // for wrong clocks
	s.boots[0] += 1000
	v := s.openOn(0, nil)
	last := []*api.Snapshot{s.first}
	for range keepLast {
		last = append(last, s.save(v).Snapshot)
	}
	s.wantLeftBy(&api.RetentionRule{KeepLast: int32(keepLast), AbandonedAfterMs: window.Milliseconds()}, last...)
}

// Hosts that overlap each keep their own last checkpoints, and nothing is kept for ever.
func TestRetentionWithSeveralHosts(t *testing.T) { simulateHosts(t, false) }

// The same holds if a shard cannot reach the one that a volume has just left.
func TestRetentionWithSeveralHostsAndPartitions(t *testing.T) { simulateHosts(t, true) }

func simulateHosts(t *testing.T, partitions bool) {
	stats := map[string]int{}
	for seed := range *seeds / 2 {
		s := &hostSimulation{movedSandbox: moveSandbox(t, []agent{sendsMarks, sendsMarks, namesWriter, saysNothing}[seed%4]), seed: seed, random: rand.New(rand.NewPCG(seed, 1)), stats: stats}
		s.partitions = partitions
		s.b.close()
		s.remove(s.x)
		s.nodes[seed%3].skew = []int64{0, 0, 0, -10 * 60_000, 10 * 60_000}[seed%5]
		keepLast := 1 + s.random.IntN(3)
		s.setRule(&api.RetentionRule{KeepLast: int32(keepLast)})
		for range 8 {
			for range 6 {
				s.act()
			}
			if s.random.IntN(4) == 0 {
				s.judgePrune(keepLast)
			}
			s.retainWithFaults(keepLast)
		}
		s.finish(keepLast)
	}
	if stats["deleted"] == 0 || stats["pruned"] == 0 {
		t.Errorf("the schedules had only %v", stats)
	}
}
