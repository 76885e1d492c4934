package memory

import "github.com/tidemark/tidemark/internal/engine"

var _ engine.Log = (*Shard)(nil)

func (s *Shard) history() *History {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log
}

// Term implements engine.Log.
func (s *Shard) Term() uint64 { return s.Committed().Term }

// Committed implements engine.Log.
func (s *Shard) Committed() engine.Position { return s.history().End() }

// Entries implements engine.Log.
func (s *Shard) Entries(after engine.Position, maxBytes int) ([]engine.Entry, engine.Members, error) {
	return s.history().Entries(after, maxBytes)
}

// View implements engine.Log.
func (s *Shard) View() (engine.View, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.View(s.rows.Copy()), nil
}

// MarkShipped implements engine.Log. The shard keeps its entries until DropLog, shipped or not.
func (s *Shard) MarkShipped(engine.Position) {}

// DropLog drops all entries so far, as a full disk would.
func (s *Shard) DropLog() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log = HistoryFrom(engine.Point{At: s.log.End(), Guard: s.guard})
}
