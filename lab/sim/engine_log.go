package sim

import "github.com/tidemark/tidemark/internal/engine"

// A replica's log ends where its rows are, so it may be as stale as they are.
var _ engine.Log = (*replica)(nil)

func (r *replica) Term() uint64 { return engine.FirstTerm(r.coldStart) + r.epoch }

func (r *replica) Committed() engine.Position { return r.seen.log.End() }

func (r *replica) Entries(after engine.Position, maxBytes int) ([]engine.Entry, engine.Members, error) {
	r.read()
	if r.readFails() {
		return nil, engine.Members{}, errRead
	}
	return r.seen.log.Entries(after, maxBytes)
}

func (r *replica) View() (engine.View, error) {
	r.read()
	if r.readFails() {
		return nil, errRead
	}
	return r.seen.log.View(r.seen.rows), nil
}

func (r *replica) MarkShipped(engine.Position) {}
