package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A caller cannot withdraw a request that got no answer. If it then changes the same setting again, the
// first request may still arrive, and would undo the second. So each setting remembers the time in the token
// of its last change, and refuses older tokens. That holds for a caller with a wrong clock too, unless its
// request is as late as its clock is fast (journal/bugs/a-late-setting-from-a-fast-clock-passes-for-fresh.md).
// The time is forgotten once the horizon refuses those tokens anyway.

// longestLead is for how many milliseconds a change from a fast clock may keep other callers waiting. The SDKs wait longer.
const longestLead = 4000

// A Setting names something that requests overwrite, such as one name or one namespace's rule.
type Setting string

func (s Setting) key() schema.Key { return schema.Table(schema.TableSetting).Text(string(s)) }

func (s Setting) keyByTime(changed uint64) schema.Key {
	return schema.Table(schema.TableOldSetting).Serial(changed).Text(string(s))
}

// ChangeOnce is DecideOnce for a request that changes a setting and creates nothing.
func (tx *Tx) ChangeOnce(req Request, setting Setting, change func() error) error {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, tx.ChangeInOrder(req.Token, setting, change)
	})
	if err == nil && rec.Outcome != schema.OutcomeChanged {
		return schema.TokenMismatch
	}
	return err
}

// ChangeInOrder runs change, unless a request with a later token has changed the setting.
func (tx *Tx) ChangeInOrder(token ids.Token, setting Setting, change func() error) error {
	var last schema.Pointer
	found := tx.Get(setting.key(), &last)
	// A time that no token may have yet is from clocks that have been put right since.
	plausible := int64(last.To) <= tx.LatestTime()+futureSlack
	if plausible && token.UnixMilli() < int64(last.To) {
		if int64(last.To) > tx.Env.Now+longestLead && policy.IsFresh(&tx.Tx, token) {
			// The last change came from a fast clock, and must not block its correction. Its time
			// stays, to refuse that clock's late requests, so the right clocks get a time of their own.
			return tx.ChangeInOrder(token, "corrected "+setting, change)
		}
		return schema.Overtaken
	}
	if err := change(); err != nil {
		return err
	}
	if found {
		tx.DeleteRow(setting.keyByTime(last.To))
	}
	changed := uint64(token.UnixMilli())
	tx.PutRow(setting.key(), &schema.Pointer{To: changed})
	tx.PutKey(setting.keyByTime(changed))
	return nil
}

// ExpireSettings forgets the times of up to limit settings that were last changed below the
// horizon, and reports whether there may be more.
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
