package schema

import (
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Label is a name and a value on a snapshot.
type Label struct {
	Name, Value string
}

// An Origin says who wrote a snapshot's data, and since when. It is zero in the rows of format 8. See policy/origin.go.
type Origin struct {
	Began  int64  // Unix milliseconds
	Writer uint64 // 0 for a writer that publishes only once
	Step   int64
	// Uploaded is when its upload began. It is set only if the caller said nothing about its writer, and so gave no Step.
	Uploaded int64
}

// A Snapshot is a published head, or its tombstone.
type Snapshot struct {
	ID        ids.Snapshot
	Head      ids.Layer
	Namespace string
	Labels    []Label // sorted by name
	Deleted   bool
	Created   int64 // Unix milliseconds; see policy/age.go

	// Expires is 0 for never. LatestCreated is set only if Created may be too early. See policy/age.go.
	Expires, LatestCreated int64
	Deleter                Deleter
	Origin                 Origin

	// ReplacedBy is the copy in favour of which it was deleted, if any.
	ReplacedBy ids.Snapshot
	// Squashed says that a squash has made ReplacedBy, which therefore has the same files. It is never set before format 12.
	Squashed bool
	// These are copies of Tx.Actor.
	PublishedBy, DeletedBy string
	// Key is the wrapped key of its head, if that is encrypted. A tombstone has none.
	Key string

	Token  ids.Token
	Intent uint64 // the latest intent under which it may have been named; see package names

	// Stamp is the shard's counter at the row's last change that answers wait for.
	Stamp uint64
	// Marks are the steps of other writers from which it descends, nearest first. See policy/marks.go.
	Marks []Mark
	// CopiedWriter is the writer in its own mark, if it is the copy of a push.
	CopiedWriter uint64
	// Checkpoint is zero unless it belongs to a sandbox.
	Checkpoint Checkpoint
	// Undeletions is how often it has come back from the trash, and Undeleted is when it last did. A copy has its original's time.
	Undeletions uint64
	Undeleted   int64
	// Released is when its publisher stopped holding its head, if that said nothing about its writer. See policy/released.go.
	// It may be out of date, so read it with ReleasedAt.
	Released int64
}

// A Mark names one step of one writer.
type Mark struct {
	Writer uint64
	Step   int64
}

func (m *Mark) fields(c *codec) {
	number(c, &m.Writer)
	number(c, &m.Step)
}

// A Checkpoint is a snapshot's place in a sandbox of its own shard.
type Checkpoint struct {
	Sandbox  uint64 // the sandbox's serial
	Sequence uint64
}

// LeaveSandbox makes a checkpoint a plain snapshot. Its sequence was its only place in the order of snapshots, so
// it forgets its origin too. It would otherwise displace unrelated pushes and its template, and pushes would displace it.
func (s *Snapshot) LeaveSandbox() {
	s.Checkpoint = Checkpoint{}
	s.Origin = Origin{}
	s.Marks = nil
	s.Released = 0
}

// Reference returns the reference by which the snapshot keeps its head.
func (s *Snapshot) Reference() Reference { return Reference{s.Head.Serial, ByHead, s.ID.Serial} }

func (s *Snapshot) fields(c *codec) {
	// The time of creation is stored as its distance from that of the token.
	late := s.Created - s.Token.UnixMilli()
	isLate := late != 0
	prepared := s.Intent != 0
	replaced := s.ReplacedBy.Serial != 0
	retained := s.Expires != 0 || s.LatestCreated != 0 || s.Deleter != byCaller
	hasKey := s.Key != ""
	var hasLongOrigin bool // only in formats 9 and 10
	hasOrigin := s.Origin != Origin{}
	inDefault := s.Namespace == tenants.DefaultNamespace
	publisher, byHolder := findHolder(s.PublishedBy)
	hasActors := s.PublishedBy != "" && !byHolder || s.DeletedBy != ""
	c.flags(&s.Deleted, &isLate, &prepared, &replaced, &hasActors, &hasKey, &retained, &hasLongOrigin, &hasOrigin, &inDefault, &byHolder)
	if hasLongOrigin {
		number(c, &s.Origin.Began)
		number(c, &s.Origin.Writer)
		number(c, &s.Origin.Step)
		number(c, &s.Origin.Uploaded)
	}
	if hasKey {
		c.text(&s.Key)
	}
	if hasActors && !byHolder {
		c.rareText(&s.PublishedBy)
	}
	if hasActors {
		c.rareText(&s.DeletedBy)
	}
	if retained {
		number(c, &s.Expires)
		number(c, &s.LatestCreated)
		number(c, &s.Deleter)
	}
	if isLate {
		number(c, &late)
	} else {
		late = 0
	}
	if replaced {
		snapshotID(&s.ReplacedBy, c)
	}
	if prepared {
		number(c, &s.Intent)
	}
	s.Head.Shard = s.ID.Shard
	older(c, s.ID.Serial, &s.Head.Serial)
	c.fixed(s.Token[:])
	s.Created = s.Token.UnixMilli() + late
	if hasOrigin {
		nearTime(c, s.Created, &s.Origin.Began)
		number(c, &s.Origin.Writer)
		number(c, &s.Origin.Step)
		nearTime(c, s.Created, &s.Origin.Uploaded)
	}
	if byHolder {
		publisher.fields(c, &s.PublishedBy)
	}
	if inDefault {
		s.Namespace = tenants.DefaultNamespace
	} else {
		c.text(&s.Namespace)
	}
	list(c, &s.Labels, func(l *Label, c *codec) {
		c.rareText(&l.Name)
		c.rareText(&l.Value)
	})
	s.lastFields(c)
}

// lastFields codes the fields that rows of earlier formats may lack.
func (s *Snapshot) lastFields(c *codec) {
	stamped := s.Stamp != 0
	marked := len(s.Marks) > 0
	inSandbox := s.Checkpoint != Checkpoint{}
	undeleted := s.Undeletions != 0 || s.Undeleted != 0
	copied := s.CopiedWriter != 0
	released := s.Released != 0
	hasFormat11Fields := released || copied || stamped || marked || inSandbox || undeleted
	if c.optional(hasFormat11Fields || s.Squashed) {
		var namedCopies []ids.Snapshot // Only format 10 had any.
		list(c, &namedCopies, snapshotID)
	}
	if !c.optional(hasFormat11Fields || s.Squashed) {
		return
	}
	c.flags(&stamped, &marked, &inSandbox, &undeleted, &copied, &released, &s.Squashed)
	if released {
		nearTime(c, s.Created, &s.Released)
	}
	if copied {
		number(c, &s.CopiedWriter)
	}
	if undeleted {
		number(c, &s.Undeletions)
		number(c, &s.Undeleted)
	}
	if stamped {
		newer(c, s.ID.Serial, &s.Stamp)
	}
	if marked {
		list(c, &s.Marks, (*Mark).fields)
	}
	if inSandbox {
		older(c, s.ID.Serial, &s.Checkpoint.Sandbox)
		number(c, &s.Checkpoint.Sequence)
	}
}
