package schema

import "github.com/tidemark/tidemark/internal/ids"

// The tables of publishes' intents, whose rows live for milliseconds. Package intent has their rules.
const (
	TablePublishIntent = '/' // serial of a sandbox → PublishIntent
	TableIntendedToken = ';' // token of such a publish → serial of its sandbox
)

// A PublishIntent has all that a recovery needs to finish a checkpoint.
type PublishIntent struct {
	// Snapshot is the row that the publish will store. Its stamp is the intent's.
	Snapshot    Snapshot
	Holder      ids.Holder
	Fingerprint [8]byte
	// Opens says that the publish also opens the sandbox, and StaysOpen that it does not close it again.
	Opens, StaysOpen bool
	// These are the sandbox's as the intent found it.
	SandboxStamp, Generation uint64
	Writer                   string
	// Uptime is Env.Uptime at the intent.
	Uptime int64
}

func (p *PublishIntent) fields(c *codec) {
	number(c, &p.Holder.Home)
	number(c, &p.Holder.Number)
	c.fixed(p.Holder.Signature[:])
	c.fixed(p.Fingerprint[:])
	c.flags(&p.Opens, &p.StaysOpen)
	number(c, &p.SandboxStamp)
	number(c, &p.Generation)
	c.text(&p.Writer)
	number(c, &p.Uptime)
	snapshotID(&p.Snapshot.ID, c)
	p.Snapshot.fields(c)
}

// PublishIntentKey returns the key of a sandbox's PublishIntent.
func PublishIntentKey(sandbox uint64) Key { return Table(TablePublishIntent).Serial(sandbox) }

// IntendedTokenKey returns the key of the Pointer to the sandbox for which a token has an intent.
func IntendedTokenKey(token ids.Token) Key { return Table(TableIntendedToken).Token(token) }
