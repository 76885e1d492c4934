package shard

// Each of these types does one job of a Shard. They use its arbiter, its peers and its reads.
// Like the Shard's, their exported methods are the API's calls.

// Names sets, resolves and copies snapshots' names (I11).
type Names struct{ s *Shard }

// Deletions deletes snapshots, with their names, and keeps the trash (I17).
type Deletions struct{ s *Shard }

// Fences ends holders, and tells every shard (I9).
type Fences struct{ s *Shard }

// Sandboxes creates, opens, closes, reads and deletes sandboxes (I18).
type Sandboxes struct{ s *Shard }

// Links makes a shard's links to other shards' layers, grants the holds of theirs, and asks about their snapshots (I10).
type Links struct{ s *Shard }

// Links returns the part of the shard that deals with links.
func (s *Shard) Links() Links { return Links{s} }

// Names returns the part of the shard that deals with names.
func (s *Shard) Names() Names { return Names{s} }

// Deletions returns the part of the shard that deletes and undeletes snapshots.
func (s *Shard) Deletions() Deletions { return Deletions{s} }

// Fences returns the part of the shard that fences and retires holders.
func (s *Shard) Fences() Fences { return Fences{s} }

// Sandboxes returns the part of the shard that deals with sandboxes.
func (s *Shard) Sandboxes() Sandboxes { return Sandboxes{s} }
