package sim

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The ownershipChecker checks the three invariants that must hold however many histories a shard
// has (I13, I14, I15). It reads every commit of every history, and knows which commit follows
// which. So it never has to trust what a shard says about its own history.
type ownershipChecker struct {
	w        *world
	issued   map[string]bool // the ID of every layer, snapshot and hold
	hosts    map[uint32]string
	parents  map[ids.Layer]ids.Layer
	endAsked map[string]bool
	linkPins map[ids.Token][]*commit // the commits that granted each link's hold
	tokens   map[ids.Hold]ids.Token
	grants   map[ids.Hold][]*commit // the commits that granted or restored each hold

	prepared map[string][]preparation // by epoch
	landed   [maxBuckets][maxShards][]landing
	byRecord map[string]*commit       // what named has found
	owners   [maxShards]*shardHistory // the last to have written each head, other than by a claim

	neverFound []ids.Layer // those that a cold start has sealed for an intent, and has recorded as missing

	// After a salvage, the operator gives up every object that is unaccounted for, and then resumes deletion.
	salvaged, awaitsResume bool
	givenUp                map[string]bool // objects and references
}

// A commit is a vertex in the tree that all of a shard's histories form.
type commit struct {
	version
	parent *commit
	depth  int
	made   []ids.Layer
	keys   []string // that it has written
}

// A preparation is a commit that reserved the numbers of an epoch's ownership records, up to and
// including through.
type preparation struct {
	through uint64
	*commit
}

// A landing is an ownership record that has reached a bucket, with the commit that it names.
type landing struct {
	*commit
	first bool // the bucket had no record before it
}

func newOwnershipChecker(w *world) *ownershipChecker {
	return &ownershipChecker{
		w: w, issued: map[string]bool{}, hosts: map[uint32]string{}, parents: map[ids.Layer]ids.Layer{},
		tokens: map[ids.Hold]ids.Token{}, grants: map[ids.Hold][]*commit{}, givenUp: map[string]bool{},
		byRecord: map[string]*commit{},
		endAsked: map[string]bool{}, linkPins: map[ids.Token][]*commit{}, prepared: map[string][]preparation{},
	}
}

// contains reports whether the history that ends in c includes another commit.
func (c *commit) contains(other *commit) bool {
	for c != nil && c.depth > other.depth {
		c = c.parent
	}
	return c == other
}

func (c *commit) issuedLayer(id ids.Layer) bool {
	for ; c != nil; c = c.parent {
		if slices.Contains(c.made, id) {
			return true
		}
	}
	return false
}

// named returns the commit that prepared a record.
func (r *ownershipChecker) named(value string) *commit {
	if known := r.byRecord[value]; known != nil {
		return known
	}
	record, _ := recovery.ParseRecord(value)
	for _, p := range r.prepared[record.Epoch] {
		if record.Number <= p.through {
			r.byRecord[value] = p.commit
			return p.commit
		}
	}
	r.w.breach("record before its commit: nothing has committed %s", value)
	return &commit{}
}

// lacksRecord reports whether some bucket has a record that belongs to another history.
func (r *ownershipChecker) lacksRecord(c *shardHistory) bool {
	return slices.ContainsFunc(r.w.bucket.recordsOf(c.id), func(value string) bool {
		return value != "" && !c.ledger.commit.contains(r.named(value))
	})
}

// containsRecord reports whether every bucket has a record, and all of them belong to this history.
func (r *ownershipChecker) containsRecord(c *shardHistory) bool {
	return !slices.Contains(r.w.bucket.recordsOf(c.id), "") && !r.lacksRecord(c)
}

// committed checks a commit, given the keys that it has written. The first byte of a key names its
// table; see internal/catalog/schema/keys.go.
func (r *ownershipChecker) committed(c *shardHistory, before version, keys []string) {
	if len(keys) == 0 {
		return
	}
	this := &commit{parent: before.commit}
	if before.commit != nil {
		this.depth = before.commit.depth + 1
	}
	c.ledger.commit = this
	this.version = c.ledger.version
	was := before.view(c.id)
	is := this.view(c.id)
	slices.Sort(keys)
	keys = slices.Compact(keys)
	this.keys = keys
	for _, key := range keys {
		if _, old := before.rows.Get(key); key[0] == 'l' && !old {
			r.layerWritten(c, was, is, lastSerial(key))
		}
	}
	intended := r.intentsWritten(c, was, is)
	for _, key := range keys {
		switch key[0] {
		case 'O':
			value, _ := this.rows.Get(key)
			number, _ := binary.Uvarint(value)
			epoch := key[1 : len(key)-1]
			r.prepared[epoch] = append(r.prepared[epoch], preparation{number, this})
		case 's':
			if id := (ids.Snapshot{Shard: c.id, Serial: lastSerial(key)}); !slices.Contains(intended, id) {
				r.snapshotWritten(c, was, is, id)
			}
		case 'H':
			r.holdWritten(c, was, is, ids.Hold{Shard: c.id, Holder: binary.BigEndian.Uint32([]byte(key[1:])), Serial: lastSerial(key)})
		case schema.TableToken:
			if _, old := before.rows.Get(key); !old && c.deposed != 0 { // It is lost from the start.
				r.w.early.forget(schema.Key(key).TokenAt(1))
			}
		case 'i':
			r.registered(is)
		case 'm':
			r.stateWritten(c, was.State(), is.State())
		}
	}
}

func lastSerial(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) }

// issue checks a newly issued ID. No history may have issued it before (I14). Issuing it is also a
// grant, which this history must be allowed to make (I15).
func (r *ownershipChecker) issue(c *shardHistory, was *schema.View, id string) {
	w := r.w
	switch {
	case r.issued[id]:
		w.breach("reused ID: %s is issued by %s, and was issued before", id, c.name)
	case c.gated: // These are the decisions that a deposed leader had not committed.
	case c.shippedIn != c.ledger.coldStart:
		w.breach("granted without the record: %s has written no head since its cold start, and issues %s", c.name, id)
	case was.State().Mode == schema.ModeSuperseded:
		w.breach("granted without the record: %s has read a foreign record, and issues %s", c.name, id)
	case c.finalEpoch == c.ledger.guard.Epoch:
		w.breach("granted after the final record: %s issues %s", c.name, id)
	}
	r.issued[id] = true
	w.reachIf(len(w.histories) > len(w.shards) && r.lacksRecord(c), grantedByLoser)
}

func (r *ownershipChecker) layerWritten(c *shardHistory, was, is *schema.View, serial uint64) {
	l, err := is.Layer(ids.Layer{Shard: c.id, Serial: serial})
	if err != nil || l.Spec.Kind == "" { // it is a link or an orphan
		return
	}
	r.issue(c, was, l.ID.String())
	r.parents[l.ID] = l.Parent
	c.ledger.commit.made = append(c.ledger.commit.made, l.ID)
}

func (r *ownershipChecker) snapshotWritten(c *shardHistory, was, is *schema.View, id ids.Snapshot) {
	_, absent := was.Snapshot(id)
	_, gone := is.Snapshot(id)
	_, wasInTrash := was.Trashed(id.Serial)
	switch {
	case wasInTrash:
	case absent != nil && gone == nil:
		r.issue(c, was, id.String())
	case absent == nil && gone != nil:
		r.ended(id.String())
	}
}

func holdIn(v *schema.View, id ids.Hold) (schema.Hold, bool) {
	holds := v.Holds(id.Holder, id.Serial-1, 1)
	if len(holds) == 0 || holds[0].ID != id {
		return schema.Hold{}, false
	}
	return holds[0], true
}

func (r *ownershipChecker) holdWritten(c *shardHistory, was, is *schema.View, id ids.Hold) {
	old, stood := holdIn(was, id)
	hold, stands := holdIn(is, id)
	switch {
	case !stood && !stands: // It was granted or restored, and released, in this one commit.
		r.grants[id] = append(r.grants[id], c.ledger.commit)
	case stood == stands:
	case stands && (r.tokens[id] == hold.Token || r.tokens[id].OfEarlyHold() == hold.Token): // A receipt has restored it.
		r.grants[id] = append(r.grants[id], c.ledger.commit)
	case stands:
		r.issue(c, was, id.String())
		r.tokens[id] = hold.Token
		r.grants[id] = []*commit{c.ledger.commit}
		if id.Holder == 0 {
			r.linkPins[hold.Token] = append(r.linkPins[hold.Token], c.ledger.commit)
		}
	case id.Holder == 0:
		r.linkReleased(is, old)
	case r.w.early.forgotten[old.Token]: // A receipt may end the second hold of its token. The oracle knows the first.
	case r.isRefusedUnheard(is, old):
	case !slices.Contains(is.Fenced(0, maxSteps), id.Holder):
		r.ended(id.String())
	}
}

// isRefusedUnheard reports whether no client has been told of a hold, and its token is now refused because its link has lost the parent (L1).
func (r *ownershipChecker) isRefusedUnheard(is *schema.View, hold schema.Hold) bool {
	rec, recorded := is.Token(is.RecordOf(hold.Token, hold.ID.Holder))
	refused := rec.Outcome == schema.OutcomeRefused && rec.Refusal == schema.LayerCondemned
	if !recorded && hold.Token.UnixMilli() < is.State().Horizon { // The refusal of such a token needs no record.
		refused = slices.ContainsFunc(r.chain(hold.Layer), func(id ids.Layer) bool {
			l, found := r.owners[id.Shard].ledger.view(id.Shard).LayerOrLink(id.Serial)
			return id.Shard != hold.Layer.Shard && (!found || l.State != schema.Sealed)
		})
	}
	if !refused {
		return false
	}
	return !slices.ContainsFunc(r.w.oracle.requests, func(asked *request) bool { return asked.token == hold.Token && asked.made != nil })
}

func (r *ownershipChecker) chain(head ids.Layer) (chain []ids.Layer) {
	for id := head; id.Serial != 0; id = r.parents[id] {
		chain = append(chain, id)
	}
	return chain
}

// hasGranted reports whether a history has, or has had, a hold.
func (r *ownershipChecker) hasGranted(c *shardHistory, id ids.Hold) bool {
	return slices.ContainsFunc(r.grants[id], c.ledger.commit.contains)
}

// hasLinkHold reports whether a history has granted the hold of another shard's link to one of its layers.
func (r *ownershipChecker) hasLinkHold(c *shardHistory, from ids.Shard, parent ids.Layer) bool {
	pin, _ := recovery.PinOfLink(r.owners[from].ledger.view(from), parent)
	return slices.ContainsFunc(r.linkPins[pin.Token], c.ledger.commit.contains)
}

// ended checks that a reference has ended only because a client asked for that (I13).
func (r *ownershipChecker) ended(name string) {
	if r.w.sandboxChecker != nil {
		return // That checker knows what ends with a sandbox.
	}
	if !r.endAsked[name] {
		r.w.breach("reference lost: %s is dropped, and nobody asked for that", name)
	}
}

// linkReleased checks the release of a link's hold. No history that contains its shard's ownership
// record may still have that link (I15).
func (r *ownershipChecker) linkReleased(is *schema.View, hold schema.Hold) {
	from := hold.Token.Shard()
	sameLink := func(h schema.Hold) bool { return h.Layer == hold.Layer && h.Token.Shard() == from }
	if stateIn(is, hold.Layer) >= schema.Condemned || slices.ContainsFunc(is.Holds(schema.LinkHolder, 0, maxSteps), sameLink) {
		return
	}
	for _, c := range r.w.histories {
		if c.id != from || !r.containsRecord(c) {
			continue
		}
		if pin, linked := recovery.PinOfLink(c.ledger.view(from), hold.Layer); linked && pin.Token == hold.Token {
			r.w.breach("link released without proof: %s contains the record, and has a link to %v", c.name, hold.Layer)
		}
	}
	// Any old disks that have the commit which the record names could still start and win the
	// record.
	for _, value := range r.w.bucket.recordsOf(from) {
		if value == "" {
			continue
		}
		if pin, linked := recovery.PinOfLink(r.named(value).view(from), hold.Layer); linked && pin.Token == hold.Token {
			r.w.breach("link released without proof: the record %s names a commit that has a link to %v", value, hold.Layer)
		}
	}
}

// registered requires that no two hosts ever get one number (I14).
func (r *ownershipChecker) registered(v *schema.View) {
	holders, _ := registry.Holders(v, []byte(v.State().Secret), "", ids.Holder{}, maxSteps)
	for _, h := range holders {
		if h.Host == "" {
			continue // it was forgotten
		}
		if other := r.hosts[h.ID.Number]; other != "" && other != h.Host {
			r.w.breach("reused ID: holder number %d was given to %s, and then to %s", h.ID.Number, other, h.Host)
		}
		r.hosts[h.ID.Number] = h.Host
	}
}

func (r *ownershipChecker) stateWritten(c *shardHistory, before, now schema.State) {
	w := r.w
	w.reachIf(now.Mode == schema.ModeSuperseded, foreignNoticed)
	w.reachIf(now.Losses.Alarms < before.Losses.Alarms, alarmEnded)
	w.reachIf(before.InDoubt() && now.Ownership.ColdStart != before.Ownership.ColdStart, doubtInherited)
	if now.Mode == schema.ModeSuperseded && c.mustKeepRecord {
		w.breach("owner lost its record: %s had no rival that could win", c.name)
	}
	if now.InDoubt() && !before.InDoubt() && !c.mayDoubt {
		w.breach("needless doubt: %s has stopped cleanly, or its answers waited for the store", c.name)
	}
}

// recordSent checks a write of the ownership record at the moment that it is sent, because it may
// take effect at any time after that. It may replace only a record of its own history (I15).
func (r *ownershipChecker) recordSent(n *node, old, value string) {
	w := r.w
	c := n.shardHistory
	this := r.named(value)
	if record, _ := recovery.ParseRecord(value); record.Final {
		c.finalEpoch = n.replica.epoch
	}
	r.requireDoubt(c, this, old)
	hadOne := func(l landing) bool { return !l.first && this.contains(l.commit) }
	switch {
	case old != "" && !this.contains(r.named(old)):
		w.breach("foreign record replaced: %s writes %s over %s", c.name, value, old)
	case old == "" && slices.ContainsFunc(r.landed[w.logOf(c.id).lastBucket()][c.id], hadOne):
		w.breach("record made again: %s believes that it has none, and writes %s", c.name, value)
	}
}

// requireDoubt checks a commit that replaces a record from before its cold start. Unless that record
// is complete or final, or the engine has vouched for the start, the history may lack commits that
// were answered, and must be in doubt (G9).
func (r *ownershipChecker) requireDoubt(c *shardHistory, this *commit, old string) {
	record, err := recovery.ParseRecord(old)
	if err != nil || record.Complete || record.Final || !this.contains(r.named(old)) {
		return
	}
	now := this.view(c.id).State()
	then := r.named(old).view(c.id).State()
	if !r.w.keptBetween(then.Ownership.ColdStart, now.Ownership.ColdStart) && !now.InDoubt() {
		r.w.breach("no doubt: %s has started cold under %s, and may delete", c.name, old)
	}
}

func (r *ownershipChecker) recordLanded(n *node, bucket int, isFirst bool, value string) {
	w, c := r.w, n.shardHistory
	r.landed[bucket][c.id] = append(r.landed[bucket][c.id], landing{r.named(value), isFirst})
	if c.mustNotWin {
		w.breach("copy won the record: %s has written %s, although its original runs", c.name, value)
	}
	if bucket != w.logOf(c.id).bucket() {
		return
	}
	c.shippedIn = n.replica.coldStart
	old := r.owners[c.id]
	r.owners[c.id] = c
	if old == nil || old == c {
		return
	}
	if c.deposed != 0 {
		w.breach("deposed history lives again: %s has written %s", c.name, value)
	}
	w.logf("%s has deposed %s", c.name, old.name)
	w.reachIf(c.site != nil, copyWon)
	w.reachIf(!old.off, deposedAlive)
	w.note(&old.deposed)
	w.early.commitsLost(old, c)
}

// deleteSent requires proof for a DELETE, in three parts:
//
//   - This history issued the layer, or it was an early grant that no history has shipped (I13).
//   - In every bucket, a record has named a commit of this history in which the layer is condemned.
//   - No history that contains the record still has a reference to the layer (I15).
func (r *ownershipChecker) deleteSent(c *shardHistory, id ids.Layer) {
	w := r.w
	history := c.ledger.commit
	if r.awaitsResume {
		w.breach("deleted before the resume: %s was salvaged, and sent a DELETE for %v", c.name, id)
	}
	if isOwn := history.issuedLayer(id) || r.wasLostUnshipped(id); !isOwn && !r.givenUp[id.String()] {
		w.breach("deleted without acceptance: %s never issued %v, and sent a DELETE for it", c.name, id)
	}
	for bucket := range w.bucket.count {
		if !r.covers(r.landed[bucket][c.id], history, id) {
			w.breach("deleted without proof: %s sent a DELETE for %v, and no record in bucket %d covers that", c.name, id, bucket)
		}
	}
	for _, owner := range w.histories {
		if !r.containsRecord(owner) {
			continue
		}
		for _, head := range heads(owner) {
			if r.protects(owner, r.chain(head), c, id) {
				w.breach("protected layer condemned: %s contains the record and has a reference to %v, but %s sent a DELETE for %v", owner.name, head, c.name, id)
			}
		}
	}
}

// wasLostUnshipped reports whether no record has ever named a commit with this layer, and none still can (L5).
func (r *ownershipChecker) wasLostUnshipped(id ids.Layer) bool {
	for bucket := range r.w.bucket.count {
		if slices.ContainsFunc(r.landed[bucket][id.Shard], func(l landing) bool { return l.issuedLayer(id) }) {
			return false
		}
	}
	return !slices.ContainsFunc(r.w.histories, func(c *shardHistory) bool {
		return c.id == id.Shard && c.ledger.commit.issuedLayer(id) && r.containsRecord(c)
	})
}

// heads returns the layers to which a history's snapshots and holds point.
func heads(c *shardHistory) (layers []ids.Layer) {
	c.ledger.rows.Ascend("h", func(key string, _ []byte) bool {
		const byHead = 0
		if key[0] == 'h' || key[0] == 'r' && key[9] == byHead {
			layers = append(layers, ids.Layer{Shard: c.id, Serial: lastSerial(key[:9])})
		}
		return key[0] <= 'r'
	})
	return layers
}

// protects reports whether a chain that owner refers to forbids deleter to delete a layer. A link whose early hold was lost
// does not, so the oracle must judge that. A chain that crosses several shards is checked one link at a time, through each link's hold.
func (r *ownershipChecker) protects(owner *shardHistory, chain []ids.Layer, deleter *shardHistory, id ids.Layer) bool {
	at := slices.Index(chain, id)
	if at < 0 {
		return false
	}
	first := slices.IndexFunc(chain[:at+1], func(l ids.Layer) bool { return l.Shard != owner.id })
	if first < 0 {
		return true
	}
	if slices.ContainsFunc(chain[first:at+1], func(l ids.Layer) bool { return l.Shard != id.Shard }) {
		return false
	}
	pin, _ := recovery.PinOfLink(owner.ledger.view(owner.id), chain[first])
	return slices.ContainsFunc(r.linkPins[pin.Token], deleter.ledger.commit.contains)
}

// covers reports whether one of these records names a commit of this history in which the layer is
// condemned.
func (r *ownershipChecker) covers(landed []landing, history *commit, id ids.Layer) bool {
	for _, l := range slices.Backward(landed) {
		if stateIn(l.view(id.Shard), id) == schema.Condemned && history.contains(l.commit) {
			return true
		}
	}
	return false
}
