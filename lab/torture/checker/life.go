package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// A stage is how far an object has come. Every layer, hold, snapshot, holder and token goes through
// at most three stages, and never goes back.
type stage uint8

const (
	// fresh is an open layer, a live hold, snapshot or holder, or a token with a record.
	fresh stage = iota
	// middle is a sealed layer, or a holder that some shards refuse already.
	middle
	// gone is condemned, released, deleted, fenced or expired.
	gone
)

// A span is an answer, with the interval of time within which it was decided.
type span struct {
	start, end time.Duration
	op         history.Op
	result     string
}

func spanOf(e *history.Event) span { return span{e.Start, e.End, e.Op, e.Result} }

// A sighting says that at some moment of its span the stage was between low and high.
type sighting struct {
	span
	low, high stage
}

// A life is the history of one object.
type life struct {
	// allowed says from when each stage may be reached: a snapshot may be gone
	// once its deletion has been sent.
	allowed   [gone + 1]time.Duration
	sightings []sighting
}

func newLife() life { return life{allowed: [...]time.Duration{0, never, never}} }

func (l *life) allow(s stage, from time.Duration) { l.allowed[s] = min(l.allowed[s], from) }

// see adds a sighting. Stages only rise, so among the sightings that say the same thing, two imply
// all the others: the first to end and the last to start. Keeping only those two keeps the history
// short, even for a parent with a million children.
func (l *life) see(low, high stage, when span) {
	s := sighting{when, low, high}
	for i := 0; i < len(l.sightings); i += 2 {
		first := &l.sightings[i]
		last := &l.sightings[i+1]
		if first.low == low && first.high == high {
			if s.end < first.end {
				*first = s
			}
			if s.start > last.start {
				*last = s
			}
			return
		}
	}
	l.sightings = append(l.sightings, s, s)
}

// seenGone returns when an answer first showed that the object was gone.
func (l *life) seenGone() time.Duration {
	first := never
	for _, s := range l.sightings {
		if s.low == gone {
			first = min(first, s.end)
		}
	}
	return first
}

type lifeState struct {
	stage   stage
	allowed [gone + 1]bool
}

// lifeModel is the sequential specification of a life. An input is a stage
// that becomes allowed, or a sighting. The stage rises only when it has to.
var lifeModel = porcupine.Model{
	Init: func() any { return lifeState{} },
	Step: func(state, input, _ any) (bool, any) {
		now := state.(lifeState)
		seen, ok := input.(sighting)
		if !ok {
			now.allowed[input.(stage)] = true
			return true, now
		}
		for s := max(now.stage, seen.low); s <= seen.high; s++ {
			if s == now.stage || now.allowed[s] {
				now.stage = s
				return true, now
			}
		}
		return false, now
	},
}

// linearize asks Porcupine, a linearizability checker, to find an order of events that explains a
// life. Objects share no state in the model, so each can be checked by itself.
func (c *checker) linearize(kind *kind, name string, l *life) {
	var ops []porcupine.Operation
	for s := middle; s <= gone; s++ {
		if from := l.allowed[s]; from != never {
			ops = append(ops, porcupine.Operation{Input: s, Call: int64(from), Return: int64(from)})
		}
	}
	l.sightings = slices.Compact(l.sightings)
	for _, s := range l.sightings {
		ops = append(ops, porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end)})
	}
	c.Histories++
	if !porcupine.CheckOperations(lifeModel, ops) {
		c.fail(kind.rule, "no order of events explains %s %s:%s", kind.name, id(name), l.describe(kind))
	}
}

func (l *life) describe(kind *kind) string {
	var text strings.Builder
	for s := middle; s <= gone; s++ {
		if name := kind.stages[s]; name != "" && l.allowed[s] == never {
			fmt.Fprintf(&text, "\n  nothing was sent that could make it %s", name)
		} else if name != "" && l.allowed[s] > 0 {
			fmt.Fprintf(&text, "\n  it may be %s from %s", name, seconds(l.allowed[s]))
		}
	}
	slices.SortFunc(l.sightings, func(a, b sighting) int { return cmp.Compare(a.start, b.start) })
	for _, s := range l.sightings {
		names := slices.DeleteFunc(slices.Clone(kind.stages[s.low:s.high+1]), func(n string) bool { return n == "" })
		fmt.Fprintf(&text, "\n  %s to %s: %s (%s) shows it %s", seconds(s.start), seconds(s.end), s.op, s.result, strings.Join(names, " or "))
	}
	return text.String()
}

// A kind names the stages of one kind of object, and the rule that its life is under.
type kind struct {
	name   string
	stages [gone + 1]string
	rule   Rule
}

var (
	layerKind    = &kind{"layer", [...]string{"open", "sealed", "condemned"}, Linearizable}
	holdKind     = &kind{"hold", [...]string{"active", "", "released"}, Linearizable}
	snapshotKind = &kind{"snapshot", [...]string{"live", "", "deleted"}, Linearizable}
	holderKind   = &kind{"holder", [...]string{"active", "being fenced", "fenced"}, Linearizable}
	tokenKind    = &kind{"token", [...]string{"on record", "", "expired"}, SameAnswer}
)
