package door

import "container/list"

// A path names a call's line at each level: its shard, its tenant, and its caller.
type path [3]string

// A line has either calls, in the order of their arrival, or other lines, which take turns. Its zero value is empty.
type line struct {
	place   place // in the line above, unless it is a stage's
	key     string
	members list.List // of *line or *waiting
	byKey   map[string]*line
	calls   int // in it, and in the lines below it
}

// A place is where a call or a line stands in another line.
type place struct {
	in      *line
	element *list.Element
}

func (l *line) isEmpty() bool { return l.members.Len() == 0 }

func (l *line) add(w *waiting) {
	for _, key := range w.path {
		below := l.byKey[key]
		if below == nil {
			if l.byKey == nil {
				l.byKey = map[string]*line{}
			}
			below = &line{key: key}
			below.place = place{l, l.members.PushBack(below)}
			l.byKey[key] = below
		}
		l = below
		l.calls++
	}
	w.place = place{l, l.members.PushBack(w)}
}

// count returns how many calls wait in the line that some keys lead to.
func (l *line) count(keys []string) int {
	for _, key := range keys {
		if l = l.byKey[key]; l == nil {
			return 0
		}
	}
	return l.calls
}

// first returns the call whose turn it is. The line must not be empty.
func (l *line) first() *waiting {
	for range len(path{}) {
		l = l.members.Front().Value.(*line)
	}
	return l.members.Front().Value.(*waiting)
}

// endTurn sends the lines that lead to a call to the back, at each level.
func (p place) endTurn() {
	for above := p.in.place; above.in != nil; above = above.in.place {
		above.in.members.MoveToBack(above.element)
	}
}

// leave gives up a call's place, and drops the lines that are empty without it.
func (p place) leave() {
	p.in.members.Remove(p.element)
	for l := p.in; l.place.in != nil; l = l.place.in {
		l.calls--
		if l.calls == 0 {
			delete(l.place.in.byKey, l.key)
			l.place.in.members.Remove(l.place.element)
		}
	}
}
