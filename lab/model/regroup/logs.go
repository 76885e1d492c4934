package regroup

import "math/bits"

// A set has a bit for each node.
type set uint8

func one(i int) set          { return 1 << i }
func (s set) has(i int) bool { return s>>i&1 != 0 }

func (s set) majorityOf(voters set) bool {
	return 2*bits.OnesCount8(uint8(s&voters)) > bits.OnesCount8(uint8(voters))
}

// A term has the number of its group in its high bits, as cluster.ColdStarts reads it.
type term uint8

func firstTerm(group uint8) term { return term(group << 4) }
func (t term) group() uint8      { return uint8(t >> 4) }

// A position is a term and an index. Positions compare as logs do in an election.
type position uint16

type kind uint8

const (
	beginEntry    kind = iota // a leader's first entry
	doubtEntry                // the same, where it also begins a doubt
	takeBackEntry             // the same, where it also takes back what was condemned and not shipped
	pinEntry                  // it grants the hold, or restores it
	condemnEntry              // it ends the doubt, and condemns the layer
	finalEntry                // a clean stop
	votersEntry
	toggleEntry // it clears the flag for others, or sets it again
)

// A log is a number that stands for a whole sequence of entries. The empty log is 0.
type log uint16

type entry struct {
	before log
	term   term
	kind   kind
	voters set
}

// A summary is a log's last entry, and what the whole log says.
type summary struct {
	entry
	length            uint8
	led               term  // the latest term that had a leader
	doubt             uint8 // the group of the latest doubt
	lastFinal         uint8 // the index of the latest final entry
	lastChange        uint8 // the index of the latest change of voters
	toggles           uint8 // how often the flag for others has changed
	pinned, condemned bool
}

var (
	summaries []summary
	logs      map[entry]log
)

func forgetLogs() { summaries, logs = []summary{{}}, map[entry]log{} }

func (l log) end() *summary      { return &summaries[l] }
func (l log) length() uint8      { return l.end().length }
func (l log) group() uint8       { return l.end().term.group() }
func (l log) position() position { return position(l.end().term)<<8 | position(l.length()) }

func (l log) add(t term, k kind) log           { return intern(entry{l, t, k, l.end().voters}) }
func (l log) addVoters(t term, voters set) log { return intern(entry{l, t, votersEntry, voters}) }

func intern(e entry) log {
	if l, found := logs[e]; found {
		return l
	}
	s := *e.before.end()
	s.entry = e
	s.length++
	if e.term != firstTerm(e.term.group()) {
		s.led = e.term
	}
	switch e.kind {
	case doubtEntry:
		s.doubt = e.term.group()
	case takeBackEntry:
		s.doubt, s.condemned = e.term.group(), false
	case pinEntry:
		s.pinned = true
	case condemnEntry:
		s.condemned = true
	case finalEntry:
		s.lastFinal = s.length
	case votersEntry:
		s.lastChange = s.length
	case toggleEntry:
		s.toggles++
	}
	if len(summaries) == 1<<16 {
		panic("the shape has too many different logs")
	}
	logs[e] = log(len(summaries))
	summaries = append(summaries, s)
	return logs[e]
}

func (l log) prefix(length uint8) log {
	for l.length() > length {
		l = l.end().before
	}
	return l
}

func (l log) contains(other log) bool { return l.prefix(other.length()) == other }

// shared returns the longest log that both contain.
func (l log) shared(other log) log {
	for !other.contains(l) {
		l = l.end().before
	}
	return l
}

// beforeGroup returns the part of the log that earlier groups wrote.
func (l log) beforeGroup(group uint8) log {
	for l != 0 && l.group() >= group {
		l = l.end().before
	}
	return l
}
