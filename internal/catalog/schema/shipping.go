package schema

// A commit is shipped once the bucket names it, or a later one. The shard's counter measures that.
// A stamp is the counter's value at some decision, and each record takes a serial as it is prepared.
// So a record covers exactly the stamps and serials from before it. See docs/internals/log.md.

// Shipping is the part of the state that says what the bucket may lack.
type Shipping struct {
	// Below is above every stamp and serial that is shipped (W3).
	Below uint64
	// Watermark is the stamp of the last write that was neither early nor housekeeping (W1).
	Watermark uint64
	// Early is the stamp of the last early write, and Hold that of the last hold.
	Early, Hold uint64
	// Name is the stamp of the last change of a name, and Policy that of a quota, a rule or a time in the trash.
	Name, Policy uint64
	// Restored is the stamp of the last hold that a receipt has brought back.
	Restored uint64
	// WrittenAt is the Date of the last write but for housekeeping. It lets a salvage replay the log up to a time.
	WrittenAt int64
}

func (s *Shipping) fields(c *codec) {
	number(c, &s.Below)
	for _, stamp := range []*uint64{&s.Watermark, &s.Early, &s.Hold, &s.Name, &s.Policy, &s.Restored} {
		number(c, stamp)
	}
	number(c, &s.WrittenAt)
}

// Shipped reports whether the bucket has the decision with this stamp or serial.
// The stamp 0 is that of the rows of earlier formats, and counts as shipped.
func (s *State) Shipped(stamp uint64) bool { return stamp < s.Shipping.Below || stamp == 0 }

// EpochShipped reports whether the bucket has a commit of this epoch. Until then, the decisions
// that an earlier leader never committed may still take the place of this epoch's (G10).
func (s *State) EpochShipped() bool { return s.Shipped(s.Cache.began) }

// Unshipped is the most urgent kind of write that the bucket lacks.
type Unshipped int

// The kinds are in the order of their urgency.
const (
	NothingUnshipped Unshipped = iota // but for housekeeping
	DecisionsUnshipped
	HoldsUnshipped
)

// Unshipped says how urgent the next record is.
func (s *State) Unshipped() Unshipped {
	switch {
	case !s.Shipped(s.Shipping.Hold):
		return HoldsUnshipped
	case !s.Shipped(s.Shipping.Watermark), !s.Shipped(s.Shipping.Early):
		return DecisionsUnshipped
	}
	return NothingUnshipped
}

// An exemption keeps a decision's writes from raising the watermark.
type exemption uint8

const (
	notExempt exemption = iota
	early
	housekeeping
)

// Housekeeping says that no answer depends on this decision's writes, and that they may be lost.
func (tx *Tx) Housekeeping() { tx.exemption = housekeeping }

// IsHousekeeping reports whether Housekeeping is in force.
func (tx *Tx) IsHousekeeping() bool { return tx.exemption == housekeeping }

// AllowEarly lets the decision's answer leave as soon as all that it RestsOn is shipped (W2).
// The rules never call it, so a decision that combines them waits unless its author says otherwise.
func (tx *Tx) AllowEarly() { tx.exemption = early }

// IsEarly reports whether AllowEarly is in force.
func (tx *Tx) IsEarly() bool { return tx.exemption == early }

// RevokeExemption undoes AllowEarly and Housekeeping.
func (tx *Tx) RevokeExemption() { tx.exemption = notExempt }

// RestsOn makes the decision's answer wait until a stamp or a serial is shipped.
func (tx *Tx) RestsOn(stamp uint64) { tx.restsOn = max(tx.restsOn, stamp) }

// ShowsOnly ends a decision whose answer shows nothing of what it has written or read, but for one stamp.
// Its own stamps still make every other answer that shows them wait.
func (tx *Tx) ShowsOnly(stamp uint64) { tx.restsOn = stamp }

// RestsOnItself makes the decision's answer wait until its own commit is shipped.
func (tx *Tx) RestsOnItself() { tx.RestsOn(tx.State.NextSerial()) }

// Stamp returns the stamp for a row that this decision changes. It raises the watermark, and
// the decision's answer waits for it whatever its exemption.
func (tx *Tx) Stamp() uint64 {
	tx.State.Shipping.Watermark = tx.State.NextSerial()
	tx.State.Shipping.WrittenAt = tx.Date()
	if tx.intended != 0 {
		return tx.intended
	}
	tx.RestsOnItself()
	return tx.State.Shipping.Watermark
}

// RestOnIntent is for a decision that a recovery would repeat from an intent. Its answer waits only for
// that intent's stamp, which its rows get too. It still raises the watermark, for the answers that show more than those rows (T2).
func (tx *Tx) RestOnIntent(stamp uint64) {
	tx.AllowEarly()
	tx.RestsOn(stamp)
	tx.intended = stamp
	tx.NeedsNoLease = true // Whoever deposes this leader finishes the intent too.
}

// Date returns the node's time, or the store's if they clearly differ. So all shards' dates can be compared.
func (tx *Tx) Date() int64 {
	const margin = 3000 // the store's time is coarse, and may be cached
	env := tx.Env
	differs := env.Now < env.StoreTime-margin || env.Now > env.StoreTime+env.StoreLag+margin
	if env.StoreTime != 0 && differs {
		return env.StoreTime
	}
	return env.Now
}

// LastWrite returns the stamp of the latest write so far, this decision's included, but for housekeeping.
func (tx *Tx) LastWrite() uint64 {
	if tx.wrote {
		return tx.State.NextSerial()
	}
	return max(tx.State.Shipping.Watermark, tx.State.Shipping.Early)
}

// NoteWrites ends a decision, given the state before it. It raises the watermark if the decision
// has changed anything and is not exempt. It returns the stamp for which an answer must wait.
func (tx *Tx) NoteWrites(before *State) (awaited uint64) {
	s := tx.State
	switch tx.exemption {
	case notExempt:
		if tx.wrote || *s != *before {
			tx.Stamp()
		}
		tx.RestsOn(s.Shipping.Watermark)
	case early:
		if tx.wrote {
			s.Shipping.Early = s.NextSerial()
			s.Shipping.WrittenAt = tx.Date()
		}
	}
	if !tx.IsHousekeeping() && (tx.wrote || s.Shipping.Watermark != before.Shipping.Watermark) {
		tx.changed = true
	}
	return tx.restsOn
}

// HasChanged reports whether a decision that has ended was neither a read nor housekeeping.
// Housekeeping that follows NoteWrites, such as preparing the answer's record, does not change that.
func (tx *Tx) HasChanged() bool { return tx.changed }

// A stamped row is one on which early answers rest. PutRow sets its stamp.
type stamped interface {
	setStamp(uint64)
}

func (s *Snapshot) setStamp(stamp uint64) { s.Stamp = stamp }
func (h *Holder) setStamp(stamp uint64)   { h.Stamp = stamp }

// NotePolicyChanged makes the answers that show a quota, a rule or a time of the trash wait for this decision (W2).
func (tx *Tx) NotePolicyChanged() { tx.State.Shipping.Policy = tx.Stamp() }
