package schema

import "github.com/tidemark/tidemark/internal/ids"

// The tables of sandboxes. Package sandbox has their rules.
const (
	TableSandbox     = '0' // serial → Sandbox
	TableSandboxName = '1' // whether it is deleted, namespace, 0, own name, 0, serial of the sandbox; also see yieldingSandboxesKey and lostSandboxesKey
	TableCheckpoint  = '2' // serial of a sandbox, sequence → serial of a snapshot that is not deleted
	TableSandboxDue  = '3' // time at which it expires or leaves the trash, serial of the sandbox
	TableAnchor      = '4' // → Anchors; name of a sandbox, 0 → Placement
)

// OutcomeSandbox is the outcome of a token that has created or changed a sandbox.
const OutcomeSandbox outcome = 32

// The refusals about sandboxes.
const (
	UnknownSandbox Refusal = iota + 40
	SandboxTaken
	SandboxMoved
	SandboxEmpty
	SandboxHead
	SandboxExists
)

var sandboxRefusals = map[Refusal]string{
	UnknownSandbox: "no such sandbox; it was deleted, or never existed in the namespaces that this caller may read",
	SandboxTaken:   "somebody else has the sandbox, or has taken it since; read it again, and name its generation to take it over",
	SandboxMoved:   "the sandbox is no longer as expected; read it again, and use a new token",
	SandboxEmpty:   "the sandbox is empty; push files to it, or save a volume as it",
	SandboxHead:    "the snapshot is the head of a sandbox; roll that sandbox back, or delete it",
	SandboxExists:  "another sandbox has that name; delete it, or choose another name",
}

// A Sandbox is a sequence of checkpoints, with a name and at most one writer.
type Sandbox struct {
	ID         ids.Sandbox
	Name       ids.SandboxName
	Generation uint64
	Writer     string // the ID of the holder that opened this generation, or "" once the place is freed
	Sequence   uint64
	// Head is the checkpoint with that sequence. Before the first, it is the snapshot from which the sandbox was created.
	Head ids.Snapshot
	// Base is zero once there is a checkpoint, and in an empty sandbox.
	Base Base
	// Parent is the sandbox from which it was forked, if any. Formats before 13 did not record it.
	Parent ids.Sandbox
	Labels []Label // sorted by name; they never change
	// Lost says that its head or base was given up, and lists it for the operator. Earlier formats did not set it, so no rule relies on it.
	Lost bool

	Created, Expires int64 // Unix milliseconds; an expiry of 0 is never
	ExpiryVersion    int64 // how often the expiry has been set since the creation
	Stage            SandboxStage
	// These are as in Trashed, and are 0 in a live sandbox.
	TrashedSince, TrashedFirm, TrashedUntil int64
	// Undeleted is when it last came back from the trash, or 0. It had UndeletedSequence then.
	Undeleted         int64
	UndeletedSequence uint64
	// Undeletions is how often it, or a checkpoint of it, has come back from the trash since format 13.
	Undeletions uint64
	// NeedsCount says that a deletion must state that count, because nothing else shows one of those undeletions.
	NeedsCount bool

	// Stamp is the shard's counter at the row's last change, but for opens and closes.
	// Reads and opens wait for it, so none shows a sequence that could be lost (S3).
	Stamp uint64
}

func (s *Sandbox) setStamp(stamp uint64) { s.Stamp = stamp }

// A SandboxStage says how far a sandbox's deletion has got. The values are stored.
type SandboxStage uint8

// Only a trashed sandbox can go back to an earlier stage.
const (
	SandboxLive    SandboxStage = iota
	SandboxTrashed              // its name is free, and all else is still there
	SandboxPurging              // its checkpoints are being deleted, and its row goes after the last
)

// A Base is the chain that a sandbox keeps until its first checkpoint.
type Base struct {
	Layer ids.Layer
	Row   uint64 // the row that has the reference: the layer, or a link to it
	Key   string // wrapped, if the layer is encrypted
	From  Provenance
}

// A Provenance says how a fork has named its original, so that a repeat is recognised after the original has gone.
type Provenance struct {
	Sandbox ids.Sandbox
	Name    string // if the caller gave one
}

func (s *Sandbox) fields(c *codec) {
	c.text(&s.Name.Namespace)
	c.text(&s.Name.Own)
	newer(c, s.ID.Serial, &s.Generation)
	c.text(&s.Writer)
	number(c, &s.Sequence)
	snapshotID(&s.Head, c)
	layerID(&s.Base.Layer, c)
	number(c, &s.Base.Row)
	c.text(&s.Base.Key)
	number(c, &s.Created)
	number(c, &s.Expires)
	number(c, &s.ExpiryVersion)
	number(c, &s.Stage)
	number(c, &s.TrashedSince)
	number(c, &s.TrashedFirm)
	number(c, &s.TrashedUntil)
	newer(c, s.ID.Serial, &s.Stamp)
	hasProvenance := s.Base.From != Provenance{}
	hasOrigin := s.Parent.Serial != 0 || len(s.Labels) > 0
	hasLastFields := s.Lost || s.Undeletions != 0 || hasOrigin
	if c.optional(s.Undeleted != 0 || hasProvenance || hasLastFields) {
		number(c, &s.Undeleted)
		number(c, &s.UndeletedSequence)
	}
	if c.optional(hasProvenance || hasLastFields) {
		number(c, &s.Base.From.Sandbox.Shard)
		number(c, &s.Base.From.Sandbox.Serial)
		c.text(&s.Base.From.Name)
	}
	if c.optional(hasLastFields) {
		c.flags(&s.Lost, &s.NeedsCount)
	}
	if c.optional(s.Undeletions != 0 || hasOrigin) {
		number(c, &s.Undeletions)
	}
	if c.optional(hasOrigin) {
		number(c, &s.Parent.Shard)
		number(c, &s.Parent.Serial)
		list(c, &s.Labels, func(l *Label, c *codec) {
			c.text(&l.Name)
			c.text(&l.Value)
		})
	}
}

// An Opening is what an open was answered, which the record of its token keeps for retries.
type Opening struct {
	Sandbox              uint64 // its serial
	Writer               string // as in Sandbox
	Generation, Sequence uint64
	Head                 ids.Snapshot
	Layer                ids.Layer
}

// lastFields takes no space in the record of any other call.
func (o *Opening) lastFields(c *codec) {
	if c.optional(o.Generation != 0) {
		o.fields(c)
	}
}

func (o *Opening) fields(c *codec) {
	number(c, &o.Generation)
	if o.Generation == 0 {
		return
	}
	number(c, &o.Sequence)
	snapshotID(&o.Head, c)
	layerID(&o.Layer, c)
	older(c, o.Generation, &o.Sandbox)
	c.text(&o.Writer)
}

// Anchors is a shard's row of how many shards resolve the names of sandboxes.
type Anchors struct {
	Count uint32
	Stamp uint64
}

func (a *Anchors) setStamp(stamp uint64) { a.Stamp = stamp }

func (a *Anchors) fields(c *codec) {
	number(c, &a.Count)
	number(c, &a.Stamp)
}

// A Placement is an anchor's pointer to the shard that has the sandboxes of one name.
type Placement struct {
	Shard ids.Shard
	// LatestToken is the time in the latest token of the creations that were sent there.
	LatestToken int64
}

func (p *Placement) fields(c *codec) {
	number(c, &p.Shard)
	number(c, &p.LatestToken)
}

func SandboxKey(serial uint64) Key { return Table(TableSandbox).Serial(serial) }

// SandboxesKey returns the prefix under which a namespace's live or deleted sandboxes are listed.
func SandboxesKey(namespace string, deleted bool) Key {
	if deleted {
		return Table(TableSandboxName).Tag(1).Text(namespace)
	}
	return Table(TableSandboxName).Tag(0).Text(namespace)
}

// NameKey returns the key that lists the sandbox.
func (s *Sandbox) NameKey() Key {
	return SandboxesKey(s.Name.Namespace, s.Stage != SandboxLive).Text(s.Name.Own).Serial(s.ID.Serial)
}

// yieldingSandboxesKey is a key by which formats up to 11 listed the sandboxes that could leave the trash early. Each is under its namespace, and under "".
func yieldingSandboxesKey(namespace string, firm int64) Key {
	return Table(TableSandboxName).Tag(2).Text(namespace).Serial(uint64(max(firm, 0)))
}

// IndexKeys returns the keys of all the rows that list the sandbox.
func (s *Sandbox) IndexKeys() []Key {
	keys := []Key{s.NameKey()}
	if s.Due() != 0 {
		keys = append(keys, SandboxDueKey(s.Due(), s.ID.Serial))
	}
	if s.Lost && s.Stage == SandboxLive {
		keys = append(keys, lostSandboxesKey().Serial(s.ID.Serial))
	}
	if s.Stage == SandboxTrashed && s.TrashedFirm < s.TrashedUntil {
		for _, namespace := range []string{s.Name.Namespace, ""} {
			keys = append(keys, yieldingSandboxesKey(namespace, s.TrashedFirm).Serial(s.ID.Serial))
		}
	}
	return keys
}

// Reference returns the reference by which the sandbox keeps its base.
func (s *Sandbox) Reference() Reference { return Reference{s.Base.Row, BySandbox, s.ID.Serial} }

// Due returns the time after which the sandbox moves on to its next stage, or 0 for never.
func (s *Sandbox) Due() int64 {
	switch s.Stage {
	case SandboxLive:
		return s.Expires
	case SandboxTrashed:
		return s.TrashedUntil
	}
	return 1
}

func SandboxDueKey(at int64, serial uint64) Key {
	return Table(TableSandboxDue).Serial(uint64(at)).Serial(serial)
}

func CheckpointsKey(sandbox uint64) Key { return Table(TableCheckpoint).Serial(sandbox) }
func CheckpointKey(c Checkpoint) Key    { return CheckpointsKey(c.Sandbox).Serial(c.Sequence) }

func PlacementKey(name ids.SandboxName) Key { return Table(TableAnchor).Text(name.String()) }

// Sandbox reads a sandbox at any stage.
func (v *View) Sandbox(serial uint64) (Sandbox, bool) {
	s := Sandbox{ID: ids.Sandbox{Shard: v.Shard, Serial: serial}}
	found := v.Get(SandboxKey(serial), &s)
	return s, found
}

// IsSandboxHead reports whether a snapshot is the head of a sandbox, and so may not be deleted by itself.
func (v *View) IsSandboxHead(s Snapshot) bool {
	if s.Checkpoint.Sandbox == 0 {
		return false
	}
	box, found := v.Sandbox(s.Checkpoint.Sandbox)
	return found && box.Head == s.ID
}

// CheckpointDisplaced reports whether a rule that keeps the last few may delete a snapshot, as far as its sandbox
// is concerned. It counts the later checkpoints, since subtracting numbers is wrong once a user has deleted one.
func (v *View) CheckpointDisplaced(s Snapshot, keepLast int) bool {
	if s.Checkpoint.Sandbox == 0 || keepLast == 0 {
		return true
	}
	later := v.Keys(CheckpointKey(s.Checkpoint).End(), CheckpointsKey(s.Checkpoint.Sandbox).End(), keepLast)
	return len(later) == keepLast
}

// IndexCheckpoint lists a snapshot in its sandbox, if it has one. A snapshot can come back after its sandbox has gone.
func (tx *Tx) IndexCheckpoint(s *Snapshot) {
	if s.Checkpoint.Sandbox != 0 && tx.Has(SandboxKey(s.Checkpoint.Sandbox)) {
		tx.PutRow(CheckpointKey(s.Checkpoint), &Pointer{To: s.ID.Serial})
	}
}

// UnindexCheckpoint undoes IndexCheckpoint.
func (tx *Tx) UnindexCheckpoint(s *Snapshot) {
	if s.Checkpoint.Sandbox != 0 {
		tx.DeleteRow(CheckpointKey(s.Checkpoint))
	}
}
