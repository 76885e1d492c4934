package schema

import "errors"

// These say why a shard that has gone back in time will not do something yet.
var (
	ErrRecovering = errors.New("the shard may have gone back in time and is settling, which needs the bucket and every other shard; tidemark fsck waits for that")
	ErrRestored   = errors.New("the catalog was restored from a backup; read docs/how-to/operations.md, and use gc resume --restored")
)

// A Phase is how far a shard has got with its recovery. The values are stored.
type Phase uint8

const (
	PhaseScanning  Phase = iota + 1 // it is looking for every sealed layer in the bucket
	PhaseRepairing                  // it is coming to agree with the other shards
	PhaseRecovered                  // it grants, and waits for the operator to let it delete
)

// Recovery is the part of the state that is zero until some shard has gone back in time.
type Recovery struct {
	// Version is new after each change that recovery makes. It is a serial,
	// because a count would repeat itself after another forced start.
	Version uint64
	// These count what was dropped.
	Layers, Snapshots, Holds, Names int64
	// Restored says that a restore is among the causes, which the resume must acknowledge.
	Restored bool
	// UncleanStop pauses deletion after a cold start at which the shard could not tell whether its
	// disks lack commits that were answered (I15).
	UncleanStop bool
	// Granting says that the present rounds have no other cause than that. Most likely nothing was
	// lost, so the shard grants during them.
	Granting bool

	Phase  Phase  // 0 once deletion has been resumed
	Before uint64 // the serials from before the shard went back are below this
}

func (r *Recovery) fields(c *codec) {
	c.flags(&r.Restored, &r.UncleanStop, &r.Granting)
	number(c, &r.Phase)
	number(c, &r.Before)
	number(c, &r.Version)
	for _, count := range []*int64{&r.Layers, &r.Snapshots, &r.Holds, &r.Names} {
		number(c, count)
	}
}

// GoneBack reports whether any shard has ever gone back in time. If so, that shard may have
// forgotten some links and holders.
func (r Recovery) GoneBack() bool { return r.Version != 0 }

// Recovering reports whether the shard may still disagree with others, or with the bucket.
func (r Recovery) Recovering() bool { return r.Phase == PhaseScanning || r.Phase == PhaseRepairing }

// StopsGrants reports whether the shard must finish recovering before it grants again.
func (r Recovery) StopsGrants() bool { return r.Recovering() && !r.Granting }

// Answering returns ErrRecovering while the shard stops grants. Its snapshots and names may then still
// be dropped, moved or brought back, so it does not say what they are either.
func (r Recovery) Answering() error {
	if r.StopsGrants() {
		return ErrRecovering
	}
	return nil
}

// uncleanStop says why an unclean stop has paused deletion, if one has.
func (r Recovery) uncleanStop() string {
	if !r.UncleanStop {
		return ""
	}
	reason := "the shard has started after an unclean stop, and cannot tell whether its disks were rolled back; " +
		"if they were not, run tidemark gc resume --unclean-stop"
	if r.Recovering() {
		reason += " (it is not settled yet, which needs every other shard)"
	}
	return reason
}

// Scanned reports whether the rows have been compared with the bucket.
func (r Recovery) Scanned() bool { return r.Phase != PhaseScanning }

// NotResumed reports whether there has been a recovery after which no operator has resumed
// deletion.
func (r Recovery) NotResumed() bool { return r.Phase != 0 }

// Err returns ErrRecovering while the shard is recovering, and nil otherwise.
func (r Recovery) Err() error {
	if r.Recovering() {
		return ErrRecovering
	}
	return nil
}

// Rounds is how far the rounds of a recovery have got. The shard that runs them stores it, so that
// its next leader goes on from there.
type Rounds struct {
	// Version is the shard's own Recovery.Version when this was stored. With any other, the shard may
	// have gone back in time since, and the rounds begin again.
	Version     uint64
	Last, Round []PassEnd // each shard's, in the last round and in this one
	Shard       uint32    // the shard whose pass is under way
	Next        string    // where its next page begins
	Count       int       // how many rounds have ended
}

// A PassEnd is a shard's state at the end of its pass.
type PassEnd struct {
	Version    uint64
	Recovering bool
}

func (r *Rounds) fields(c *codec) {
	number(c, &r.Version)
	list(c, &r.Last, (*PassEnd).fields)
	list(c, &r.Round, (*PassEnd).fields)
	number(c, &r.Shard)
	c.text(&r.Next)
	number(c, &r.Count)
}

func (p *PassEnd) fields(c *codec) {
	number(c, &p.Version)
	c.flags(&p.Recovering)
}
