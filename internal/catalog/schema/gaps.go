package schema

import "cmp"

// The counter sometimes skips serials. Each range that it skips is a gap, and is recorded. A grant
// that the shard has lost has its serial in a gap, so no other grant ever gets that serial (G21).

// MostUncommitted is the most serials that a leader issues ahead of its commits. Each epoch begins
// by skipping that many, in case the decisions that its predecessor never committed come back.
const MostUncommitted = 1 << 20

// A Gap is the serials from From up to, but not including, To.
type Gap struct {
	From, To uint64
}

// SkipTo moves the counter forward, and records the gap.
func (tx *Tx) SkipTo(next uint64) {
	s := &tx.State.Serials
	tx.PutRow(Table(TableGap).Serial(next), &Pointer{To: cmp.Or(s.InheritedAt, s.Next)})
	s.Next = next
}

// Gaps returns, in order, the first gaps that have a serial from this one on.
func (v *View) Gaps(from uint64, limit int) []Gap { return v.gapsIn(Table(TableGap), from, limit) }

func (v *View) gapsIn(prefix Key, from uint64, limit int) (gaps []Gap) {
	end := prefix.End()
	v.Scan(prefix.Serial(from).End(), end, limit, func(k Key, data []byte) {
		var first Pointer
		v.DecodeRow(k, data, &first)
		gaps = append(gaps, Gap{From: first.To, To: k.LastSerial()})
	})
	return gaps
}

// InGap reports whether the counter has skipped a serial.
func (v *View) InGap(serial uint64) bool { return startsBy(v.Gaps(serial, 1), serial) }

func startsBy(gaps []Gap, serial uint64) bool { return len(gaps) > 0 && gaps[0].From <= serial }
