package ownership

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// These are added to a label's history or key, to name a deposed leader or a bucket.
const (
	deposedLabel = 10
	bucketLabel  = 10
)

// A label names a step. The history and the key are -1 where they do not apply.
type label struct {
	text         string
	history, key int
	fair         bool // a healthy system takes this step sooner or later
}

type result struct {
	states    int
	violation string // "" if every property holds
	trace     []label
}

const (
	stuck = "fair steps alone cannot reclaim the garbage"
)

// explore searches breadth first, so the trace that it returns is a shortest one. To save memory it
// remembers only a 64-bit hash of each state, and rebuilds a trace by taking its steps again.
func explore(m *model) result {
	seed := maphash.MakeSeed()
	first := m.start()
	index := map[uint64]int32{maphash.Comparable(seed, first): 0}
	parent := []int32{-1}
	choice := []uint8{0}
	var fairEdges [][2]int32
	var good []bool

	at := int32(0)
	for level := []state{first}; len(level) > 0; {
		var nextLevel []state
		for i := range level {
			if m.check&progress != 0 {
				good = append(good, m.clean(&level[i]))
			}
			violation := ""
			n := -1
			m.steps(&level[i], func(l label, s *state) {
				n++
				if violation != "" {
					return
				}
				s.renumber()
				hash := maphash.Comparable(seed, *s)
				to, seen := index[hash]
				if !seen {
					to = int32(len(parent))
					index[hash] = to
					parent = append(parent, at)
					choice = append(choice, uint8(n))
					nextLevel = append(nextLevel, *s)
					violation = m.violation(s)
				}
				if l.fair && to != at && m.check&progress != 0 {
					fairEdges = append(fairEdges, [2]int32{at, to})
				}
			})
			if violation != "" {
				return result{len(parent), violation, replay(m, parent, choice, len(parent)-1)}
			}
			at++
		}
		level = nextLevel
	}

	for changed := true; changed; {
		changed = false
		for _, e := range slices.Backward(fairEdges) {
			if good[e[1]] && !good[e[0]] {
				good[e[0]] = true
				changed = true
			}
		}
	}
	if bad := slices.Index(good, false); bad >= 0 {
		return result{len(parent), stuck, replay(m, parent, choice, bad)}
	}
	return result{states: len(parent)}
}

func replay(m *model, parent []int32, choice []uint8, last int) (trace []label) {
	var path []uint8
	for at := int32(last); at > 0; at = parent[at] {
		path = append(path, choice[at])
	}
	now := m.start()
	for _, want := range slices.Backward(path) {
		n := -1
		from := now
		m.steps(&from, func(l label, s *state) {
			n++
			if n == int(want) {
				s.renumber()
				now = *s
				trace = append(trace, l)
			}
		})
	}
	return trace
}

// describe puts a step of a trace into words.
func (m *model) describe(l label) string {
	text := l.text
	if l.key >= bucketLabel {
		text += fmt.Sprintf(" (bucket %d)", l.key-bucketLabel)
	} else if l.key >= 0 {
		text += " " + keyNames[l.key:l.key+1]
	}
	if l.history < 0 {
		return text
	}
	who := []string{"the original", "the copy", "the second copy"}
	if m.twoShards {
		who = []string{"original A", "copy A", "original B", "copy B"}
	}
	if l.history >= deposedLabel {
		return "a deposed leader of " + who[l.history-deposedLabel] + " " + text
	}
	return who[l.history] + " " + text
}
