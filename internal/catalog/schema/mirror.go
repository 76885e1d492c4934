package schema

import (
	"math"
	"time"
)

// TableMirror has a row for each mirror: its name, 0 → Mirror.
const TableMirror = '{'

const (
	// MaxMirrors is how many mirrors a repository can have.
	MaxMirrors = 8
	// MirrorGrace is the longest that a mirror puts off a deletion.
	MirrorGrace = 30 * time.Minute
)

// A Mirror is what a shard knows of one. It is only ever a reason to keep a layer (I5).
type Mirror struct {
	Name string // it is in the key

	// The mirror may still be copying the layers that have this place in the delete queue, or a later one.
	// They stay until KeepUntil. All times are in Unix milliseconds.
	KeepFrom  uint64
	KeepUntil int64

	// These are only on shard 0, and only for people.
	BeganAt, HeardAt, WholeAt int64
	Problem                   string
}

func (m *Mirror) fields(c *codec) {
	number(c, &m.KeepFrom)
	for _, time := range []*int64{&m.KeepUntil, &m.BeganAt, &m.HeardAt, &m.WholeAt} {
		number(c, time)
	}
	c.text(&m.Problem)
}

// MirrorKey returns the key of a mirror's row.
func MirrorKey(name string) Key { return Table(TableMirror).Text(name) }

// Mirrors returns all that the shard knows of.
func (v *View) Mirrors() (mirrors []Mirror) {
	v.Scan(Table(TableMirror), Table(TableMirror).End(), MaxMirrors, func(k Key, data []byte) {
		m := Mirror{Name: k.TextAt(1)}
		v.DecodeRow(k, data, &m)
		mirrors = append(mirrors, m)
	})
	return mirrors
}

// KeptForMirrors returns the first place in the delete queue that must wait for a mirror at some time.
func (v *View) KeptForMirrors(now time.Time) uint64 {
	first := uint64(math.MaxUint64)
	for _, m := range v.Mirrors() {
		left := time.UnixMilli(m.KeepUntil).Sub(now)
		if left > 0 && left <= MirrorGrace+time.Minute { // A wrong clock has set any later time.
			first = min(first, m.KeepFrom)
		}
	}
	return first
}
