package rows

import (
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

// A Replay applies the log at a start. It gathers the writes of consecutive commits, so that all cores can apply them.
type Replay struct {
	rows   *Rows
	loader tables.Loader
	writes []byte
	last   engine.Position // of those commits, or zero
}

// Replay begins one.
func (r *Rows) Replay() *Replay { return &Replay{rows: r} }

// Apply has the effect of [Rows.Apply] for each entry, but takes no digests. After an error the rows must be closed.
func (p *Replay) Apply(entries iter.Seq2[engine.Position, []byte]) error {
	r := p.rows
	r.mu.Lock()
	defer r.mu.Unlock()
	for at, entry := range entries {
		if at.Index <= r.Applied() {
			continue
		}
		if err := p.add(at, entry); err != nil {
			return fmt.Errorf("entry %d: %w", at.Index, err)
		}
	}
	if err := p.flush(); err != nil {
		return fmt.Errorf("the entries up to %d: %w", p.last.Index, err)
	}
	return nil
}

func (p *Replay) add(at engine.Position, entry []byte) error {
	r := p.rows
	switch {
	case len(entry) == 0 || entry[0] == barrierEntry || entry[0] == digestEntry:
	case entry[0] == commitEntry:
		guard, commit, err := engine.Replay(r.guard, entry)
		if err != nil {
			return err
		}
		r.guard = guard
		if p.writes, err = r.current.Load().appendWrites(p.writes, commit); err != nil {
			return err
		}
	default: // The other entries read rows.
		if err := p.flush(); err != nil {
			return err
		}
		_, err := r.apply(at, entry)
		return err
	}
	p.last = at
	return nil
}

func (p *Replay) flush() error {
	r := p.rows
	at := p.last
	if at.Index == 0 {
		return nil
	}
	all := r.withState(p.writes, at)
	if err := p.loader.Apply(r.current.Load().hot, all); err != nil {
		return err
	}
	r.applied.Store(&at)
	p.writes = all.Bytes()[:0]
	p.last = engine.Position{}
	return nil
}
