package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A caller cannot withdraw a request that got no answer. If the same setting is then changed again, the
// first request may still arrive, and would undo the second. So a caller begins a change before it sends it,
// and the shard gives its token a serial. Each setting remembers the serial of its last change, and refuses
// lower ones. No clock has a part in that order.
//
// A change that was not begun is refused, since nothing tells it from a late one. The exception is a change that
// overwrites nothing, or only the value that it states. Such a change can still be late, and its date is the only sign of that.
// So each setting also remembers the latest date of the tokens that have changed it. That date may be from a fast clock,
// so after a change that was begun, a setting refuses every token that was not begun and could have been made before.
// All these rows are forgotten once the horizon refuses the tokens that they would refuse.

// A Setting names something that requests overwrite, such as one name or one namespace's rule.
type Setting string

// lastBegun names the row that lasts for as long as that of any token which was begun.
const lastBegun Setting = "begun"

func begunRow(token ids.Token) Setting { return Setting("begun " + token.String()) }

func (s Setting) orderRow() Setting { return "order " + s }

// doubtRow lasts for as long as a token that was not begun may be from before the last change that was.
func (s Setting) doubtRow() Setting { return "doubt " + s }

func (s Setting) key() schema.Key { return schema.Table(schema.TableSetting).Text(string(s)) }

func (s Setting) keyByTime(until uint64) schema.Key {
	return schema.Table(schema.TableOldSetting).Serial(until).Text(string(s))
}

// BeginChange puts a token after all those that were begun before it. A repeat changes nothing.
func (tx *Tx) BeginChange(token ids.Token, ignoreDate, toCopy bool) error {
	if err := tx.State.Serving(); err != nil {
		return err
	}
	if token.UnixMilli() < tx.State.Horizon || tx.HasToken(schema.FirstRecord(token)) || tx.Has(begunRow(token).key()) {
		return nil
	}
	if token.UnixMilli() > tx.LatestTime()+futureSlack {
		return schema.ErrFutureToken
	}
	date := uint64(token.UnixMilli())
	tx.putOrder(begunRow(token), schema.Order{Serial: tx.NewSerial(), IgnoreDate: ignoreDate, ToCopy: toCopy, Until: date})
	tx.putOrder(lastBegun, schema.Order{Until: date})
	return nil
}

// ChangeOnce is DecideOnce for a request that changes a setting and creates nothing.
func (tx *Tx) ChangeOnce(req Request, setting Setting, change func() error) error {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, tx.ChangeInOrder(req, setting, true, change)
	})
	if err == nil && rec.Outcome != schema.OutcomeChanged {
		return schema.TokenMismatch
	}
	return err
}

// ErrSquashInUpgrade leaves a name on the original of a squash, which nobody can then delete.
// The copy may be in no backup and no log yet (C3). It is not final.
var ErrSquashInUpgrade = errors.New("a squash moves no name until every shard has been upgraded; see tidemark status")

// ChangeInOrder runs change, unless a later request has changed the setting.
// A change is blind if it overwrites a value that its request does not state.
func (tx *Tx) ChangeInOrder(req Request, setting Setting, blind bool, change func() error) error {
	token := req.Token
	// A token that was not begun comes after all that have been begun so far.
	own := schema.Order{Serial: tx.State.NextSerial()}
	begun := tx.Get(begunRow(token).key(), &own)
	if blind && !begun {
		return schema.NotBegun
	}
	var doubt schema.Order
	tx.Get(setting.doubtRow().key(), &doubt)
	if !begun && token.UnixMilli() < int64(doubt.Until) {
		return schema.Overtaken
	}
	var last schema.Order
	tx.Get(setting.orderRow().key(), &last)
	lastDate := tx.lastDate(setting)
	if own.Serial < last.Serial || token.UnixMilli() < lastDate && !own.IgnoreDate {
		return schema.Overtaken
	}
	if own.ToCopy && tx.State.AwaitsBases() {
		return ErrSquashInUpgrade
	}
	if err := change(); err != nil {
		return err
	}
	tx.putDate(setting, uint64(max(token.UnixMilli(), lastDate)))
	if begun && !own.ToCopy {
		// Neither the caller's clock nor the node's can make this too late by itself.
		now := max(tx.State.Reached(tx.Env.Window), min(token.UnixMilli(), tx.Env.Now))
		tx.putOrder(setting.doubtRow(), schema.Order{Until: uint64(now + futureSlack)})
	}
	var latest schema.Order
	anyBegun := tx.Get(lastBegun.key(), &latest)
	if anyBegun {
		tx.putOrder(setting.orderRow(), schema.Order{Serial: own.Serial, Until: latest.Until})
	}
	return nil
}

// lastDate returns the latest date of the tokens that have changed a setting, or 0.
func (tx *Tx) lastDate(setting Setting) int64 {
	var date schema.Pointer
	tx.Get(setting.key(), &date)
	if int64(date.To) > tx.LatestTime()+futureSlack {
		return 0 // no token may have that date yet, so it is from clocks that have been put right since
	}
	return int64(date.To)
}

func (tx *Tx) putDate(setting Setting, date uint64) {
	var old schema.Pointer
	found := tx.Get(setting.key(), &old)
	if found {
		tx.DeleteRow(setting.keyByTime(old.To))
	}
	tx.PutRow(setting.key(), &schema.Pointer{To: date})
	tx.PutKey(setting.keyByTime(date))
}

// putOrder writes a row, and never shortens its life.
func (tx *Tx) putOrder(row Setting, order schema.Order) {
	var old schema.Order
	found := tx.Get(row.key(), &old)
	if found {
		tx.DeleteRow(row.keyByTime(old.Until))
	}
	order.Until = max(order.Until, old.Until)
	tx.PutRow(row.key(), &order)
	tx.PutKey(row.keyByTime(order.Until))
}

// ExpireSettings forgets up to limit rows that the horizon has passed, and reports whether there may be more.
func (tx *Tx) ExpireSettings(limit int) (more bool) {
	table := schema.Table(schema.TableOldSetting)
	horizon := schema.Table(schema.TableOldSetting).Serial(uint64(max(tx.State.Horizon, 0)))
	old := tx.Keys(table, horizon, limit)
	for _, k := range old {
		tx.DeleteRow(Setting(k.TextAt(len(horizon))).key())
		tx.DeleteRow(k)
	}
	return len(old) == limit
}
