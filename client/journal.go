package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/ids"
)

// ErrJournalInUse means that a living process has the journal open.
var ErrJournalInUse = kvfile.ErrInUse

// ErrForeignHold is the answer to releasing a hold that Recover reported as Foreign.
var ErrForeignHold = errors.New("the hold stays, because its journal was copied or is from an earlier boot, so another machine may be using it")

// A Journal is a file in which requests for holds are written before they are
// sent, so that the next process can find out what became of them. Listing a
// holder's holds cannot do that: a request may still be on its way.
type Journal struct {
	c          *Client
	repository string
	file       *kvfile.File
	ledger     *ledger
	unsettled  unsettledOpens

	recovering sync.Mutex
	inherited  map[string][]byte // the entries that Recover has not yet handled, by token
	takenOver  bool
	// added has the hold of each inherited AddLayers whose answer was not settled, by token.
	added map[string]string

	// These are set by KeepDoubtful, KeepPublishes, KeepWriters and OnRelease, or are nil.
	isPublishing func(owner string) bool
	isWriting    func(SandboxWriter) bool
	chainOf      func(owner string) ([]*api.Layer, []byte)
	onRelease    func(hold string)
}

// An entry is the journal's record of one hold.
type entry struct {
	Repository string `json:"repository"`
	Journal    string `json:"journal"` // the ID of the journal file in which it was written
	Owner      string `json:"owner,omitempty"`
	Granted    bool   `json:"granted,omitempty"`  // the hold has been returned to the caller
	Unwanted   bool   `json:"unwanted,omitempty"` // the caller released it, or gave up waiting for it

	// These are the requests, encoded as protobuf. Either Pin or AddLayers is set.
	Pin       []byte `json:"pin,omitempty"`
	AddLayers []byte `json:"add_layers,omitempty"`
	Publish   []byte `json:"publish,omitempty"`

	// These are the hold's ID and its latest proof, once it can be read from.
	Hold  string `json:"hold,omitempty"`
	Proof []byte `json:"proof,omitempty"`
	// Reply is the hold's PinResponse, without URLs.
	Reply []byte `json:"reply,omitempty"`
}

// OpenJournal opens a journal, or starts one. Call Recover next.
func (c *Client) OpenJournal(ctx context.Context, path string) (*Journal, error) {
	topology, err := c.rpc.GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return nil, err
	}
	l, err := kvfile.Open(path)
	if err != nil {
		return nil, fmt.Errorf("opening the journal: %w", err)
	}
	j := &Journal{c: c, repository: topology.Repository, file: l, inherited: requestsIn(l.Entries())}
	j.unsettled.inherit(j.inherited)
	j.ledger = newLedger(c, l, topology.Repository, path)
	if err := j.ledger.load(); err != nil {
		return nil, fmt.Errorf("reading the journal: %w", errors.Join(err, j.Close()))
	}
	j.added = j.ledger.addedHolds()
	return j, nil
}

// JournalOwners returns the owners of the holds that the journal's writer still wanted. It takes no
// lock, so it cannot make another process fail to open the journal.
func JournalOwners(path string) ([]string, error) {
	lines, err := kvfile.Read(path)
	if err != nil {
		return nil, err
	}
	var owners []string
	for _, line := range requestsIn(lines) {
		var e entry
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, err
		}
		if !e.Unwanted {
			owners = append(owners, e.Owner)
		}
	}
	return owners, nil
}

// JournalPublishes returns the requests to publish that a journal has, by owner. Like JournalOwners, it takes no lock.
func JournalPublishes(path string) map[string]*api.PublishRequest {
	lines, _ := kvfile.Read(path) // a journal that cannot be read counts as empty
	requests := map[string]*api.PublishRequest{}
	for _, line := range requestsIn(lines) {
		var e entry
		request := &api.PublishRequest{}
		if json.Unmarshal(line, &e) == nil && e.Publish != nil && proto.Unmarshal(e.Publish, request) == nil {
			requests[e.Owner] = request
		}
	}
	return requests
}

// JournalHasTickets reports whether a journal has a ticket that is not handed back. Like JournalOwners, it takes no lock.
func JournalHasTickets(path string) bool {
	lines, _ := kvfile.Read(path) // a journal that cannot be read counts as empty
	return slices.ContainsFunc(slices.Collect(maps.Keys(lines)), func(key string) bool { return strings.HasPrefix(key, ticketPrefix) })
}

// JournalHasHold reports whether a journal has any of these holds. Like JournalOwners, it takes no lock.
func JournalHasHold(path string, holds ...string) bool {
	lines, _ := kvfile.Read(path) // a journal that cannot be read counts as empty
	for _, line := range requestsIn(lines) {
		var e entry
		if json.Unmarshal(line, &e) == nil && slices.Contains(holds, e.Hold) {
			return true
		}
	}
	return false
}

// JournalHasToken reports whether a journal has a request with this token. Like JournalOwners, it takes no lock.
func JournalHasToken(path, token string) bool {
	lines, _ := kvfile.Read(path) // a journal that cannot be read counts as empty
	return lines[token] != nil
}

// TakeOver attests that no other copy of the journal is in use, so that Recover treats no hold as
// Foreign. As with a fence, nothing checks that this is true.
func (j *Journal) TakeOver() {
	j.recovering.Lock()
	defer j.recovering.Unlock()
	j.takenOver = true
}

// KeepPublishes names the owners that have yet to learn the outcome of a Publish. Recover returns their
// Drafts even if somebody has ended the holds, because a repeat of Publish needs no hold to find its
// snapshot. Such a Draft protects nothing, and must still be released. Call this before Recover.
func (j *Journal) KeepPublishes(isPublishing func(owner string) bool) { j.isPublishing = isPublishing }

// Sync makes the journal's receipts outlast a power cut. It is for a holder that needs its layers after a reboot.
func (j *Journal) Sync() error { return j.file.Sync() }

// Close unlocks the journal, and removes its file if no hold or ticket is left in it.
// Close the Client first, so that the releases under way are noted, and the tickets are handed back.
func (j *Journal) Close() error {
	j.ledger.close()
	return j.file.Close()
}

// Journalled returns the same holder, with its requests written to j first.
// The owner says what they are for, such as a VM's name; Recover asks about it.
func (h *Host) Journalled(j *Journal, owner string) *Host {
	journalled := *h
	journalled.journal = j
	journalled.owner = owner
	return &journalled
}

// A Kept is a hold that Recover found for an owner that is still running. Unless Lost is set, it
// has either a Hold or a Draft. Such a Draft no longer has its data, so it can be published only if
// its uploads had finished.
type Kept struct {
	Owner string
	Hold  *Hold
	Draft *Draft
	// Lost means that somebody else ended the hold, as a fence does. The owner
	// must not go on using its layers.
	Lost bool
	// Doubtful means that the catalog no longer knows the request, as after a salvage. The Hold can be
	// read from until deletion resumes, but may protect nothing. See Journal.KeepDoubtful.
	Doubtful bool
	// Foreign means that the journal is a copy, or was written before the last boot, which cannot
	// be told apart from a copy. The original's machine may still be using the hold, and may
	// release it. It can be read from but not released, so an owner that needs the chain should pin
	// its Head.
	Foreign bool
}

// Recover deals with the holds that earlier processes left in the journal. It returns those whose
// owner is still running, oldest first, and releases the rest. A nil running means that all may be
// running. Each request is repeated under its token until its answer is final, so a delayed
// duplicate of it grants nothing.
//
// It never releases a Foreign hold, because running knows only about this machine. Such a hold
// stays in the journal until a fence or an operator has ended it.
//
// If ctx ends before the repeat of a pin that had been granted is answered, it returns that Hold as the
// earlier process had it. The Hold is read on its proof, and goes on asking its shard; see Hold.Confirm.
//
// If some fail, it returns the others too, and may be called again for the rest.
func (j *Journal) Recover(ctx context.Context, running func(owner string) bool) ([]Kept, error) {
	j.recovering.Lock()
	defer j.recovering.Unlock()
	j.ledger.resolveForeign(j.takenOver, j.inherited)
	defer j.ledger.resolveForeign(j.takenOver, j.inherited)
	tokens := slices.Sorted(maps.Keys(j.inherited))
	found := make([]*Kept, len(tokens))
	failures := make([]error, len(tokens))
	var group errgroup.Group
	group.SetLimit(64)
	for i, token := range tokens {
		n := &note{j: j, token: token}
		failures[i] = json.Unmarshal(j.inherited[token], &n.entry)
		if failures[i] == nil {
			if j.takenOver {
				n.entry.Journal = j.file.ID()
			}
			keep := !n.entry.Unwanted && (running == nil || running(n.entry.Owner))
			group.Go(func() error {
				found[i], failures[i] = n.recover(ctx, keep)
				return nil
			})
		}
	}
	_ = group.Wait() // the errors are in failures
	var kept []Kept
	for i, token := range tokens {
		if failures[i] == nil {
			delete(j.inherited, token)
			j.unsettled.remove(token)
		}
		if found[i] != nil {
			kept = append(kept, *found[i])
		}
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return kept, fmt.Errorf("requests in the journal (%d) have no final answer yet: %w", len(j.inherited), failures[i])
	}
	j.ledger.noteRecovered()
	return kept, nil
}

// A note is a handle for updating one journal entry. A Host with no journal has nil notes, whose
// methods do nothing.
type note struct {
	j     *Journal
	token string

	mu    sync.Mutex
	entry entry
	ended bool
}

// note begins the entry of a new request, and has the holder enrolled if it has no ticket.
func (h *Host) note(token string) *note {
	if h.journal == nil {
		return nil
	}
	h.journal.ledger.enrol(h.id)
	return &note{j: h.journal, token: token, entry: entry{Repository: h.journal.repository, Journal: h.journal.file.ID(), Owner: h.owner}}
}

// host returns h, with its requests journalled like the note's own.
func (n *note) host(h *Host) *Host {
	if n == nil {
		return h
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return h.Journalled(n.j, n.entry.Owner)
}

// foreign reports whether the entry was written in another file or another boot.
func (n *note) foreign() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.entry.Journal != n.j.file.ID()
}

// neverGranted reports whether there is an entry, and its hold has not been returned to the caller.
func (n *note) neverGranted() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.entry.Granted
}

// mayRepeatPublish reports whether the entry has a Publish that the journal's owner may need even without its hold.
func (n *note) mayRepeatPublish() bool {
	if n == nil || n.j.isPublishing == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.entry.Publish != nil
}

func (n *note) isEnded() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ended
}

func (n *note) update(change func(*entry)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.ended {
		change(&n.entry)
		line, _ := json.Marshal(n.entry) // this cannot fail for these field types
		n.j.file.Set(n.token, line)
	}
}

// sending writes a request to the journal and syncs it. If that fails, the request must not be
// sent.
func (n *note) sending(req any) error {
	if n == nil {
		return nil
	}
	data, err := proto.Marshal(req.(proto.Message))
	if err != nil {
		return fmt.Errorf("%w: %v", api.InvalidArgument, err)
	}
	n.update(func(e *entry) {
		switch req.(type) {
		case *api.PinRequest:
			e.Pin = data
		case *api.AddLayersRequest:
			e.AddLayers = data
		case *api.PublishRequest:
			e.Publish = data
		}
	})
	if err := n.j.file.Sync(); err != nil {
		return fmt.Errorf("the request was not sent, because the journal cannot be written: %w", err)
	}
	return nil
}

// granted records that the hold was returned to the caller. Like unwanted and end, it does not sync
// the journal. Only a power cut can lose the update, and after one no owner is still running.
func (n *note) granted() {
	if n != nil {
		n.update(func(e *entry) {
			e.Granted = true
			e.Unwanted = false // an earlier try of PinAgain may have set it
		})
	}
}

// proved records a hold's proof, with which the next process can read the chain even if the catalog
// has lost the hold.
func (n *note) proved(hold string, proof []byte) {
	if n != nil && len(proof) > 0 {
		n.update(func(e *entry) {
			e.Hold = hold
			e.Proof = proof
		})
	}
}

// compact lets the journal's file drop the proofs that have been replaced.
func (n *note) compact() {
	if n != nil {
		_ = n.j.file.Sync() // the next request reports a journal that cannot be written
	}
}

func (n *note) releasing(hold string) {
	if n != nil && n.j.onRelease != nil {
		n.j.onRelease(hold)
	}
}

func (n *note) unwanted() {
	if n != nil {
		n.update(func(e *entry) { e.Unwanted = true })
	}
}

func (n *note) end() {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ended = true
	n.j.file.Set(n.token, nil)
}

func (n *note) recover(ctx context.Context, keep bool) (*Kept, error) {
	if n.entry.Repository != n.j.repository {
		return nil, fmt.Errorf("the journal is from repository %s, and this is %s", n.entry.Repository, n.j.repository)
	}
	if keep {
		if err := n.j.ledger.restoreForeignPin(ctx, n.token); err != nil {
			return nil, err
		}
	}
	kept, h, err := n.repeat(route.Repeating(ctx))
	if keep && api.ReasonOf(err).Retryable() {
		if unconfirmed := n.unconfirmed(); unconfirmed != nil {
			return unconfirmed, nil
		}
	}
	if err == nil && !keep {
		if err := n.closeOrphanedSandbox(ctx, kept); err != nil {
			h.stopRenewing()
			return nil, err
		}
	}
	// A catalog that has lost an AddLayers makes other layers when it is repeated.
	remade := err == nil && kept.Draft != nil && n.entry.Hold != "" && h.hold.GetId() != n.entry.Hold
	// The catalog forgets an ended hold after the token window.
	hasEnded := err == nil && !remade && h.hold.GetReleased() || errors.Is(err, api.TokenExpired)
	if hasEnded && keep && n.awaitsOutcome(kept) {
		if err != nil {
			h.hold = &api.Hold{Id: kept.Draft.publish.CitedHolds[0], Layer: kept.Draft.publish.Head, Released: true}
		}
		return kept, nil
	}
	if remade || grantedNothing(err) {
		doubtful, err := n.recoverForgotten(ctx, keep, h)
		if doubtful != nil || err != nil {
			return doubtful, err
		}
	}
	mayBeRead := keep && n.entry.Hold != ""
	if !mayBeRead && (err == nil || grantedNothing(err)) {
		if err := n.releaseForwarded(ctx, h.hold.GetId()); err != nil {
			return nil, err
		}
	}
	switch {
	case err == nil && h.hold.GetReleased(), grantedNothing(err):
		n.end()
		if keep && n.entry.Granted {
			return &Kept{Owner: n.entry.Owner, Lost: true}, nil
		}
		return nil, nil
	case err != nil:
		return nil, err
	case keep:
		n.granted()
		return kept, nil
	case kept.Foreign:
		h.stopRenewing()
		return nil, nil
	}
	return nil, h.Release(ctx)
}

// awaitsOutcome reports whether the entry has a Publish that its owner wants to repeat. The first hold
// that such a request cites is its Draft's.
func (n *note) awaitsOutcome(k *Kept) bool {
	return k.Draft != nil && !k.Foreign && len(k.Draft.publish.GetCitedHolds()) > 0 && n.j.isPublishing != nil && n.j.isPublishing(k.Owner)
}

// recoverForgotten deals with the recorded hold of a request that the catalog no longer knows. That
// hold may be lost, or a salvage may have kept it under the holder's new ID. The repeated argument is
// what repeating the request has made.
func (n *note) recoverForgotten(ctx context.Context, keep bool, repeated *held) (*Kept, error) {
	if n.entry.Hold == "" || n.foreign() {
		return nil, nil
	}
	if !keep {
		n.releasing(n.entry.Hold)
		return nil, n.j.c.releaseByID(ctx, n, n.entry.Hold)
	}
	doubtful := n.doubtful()
	if doubtful == nil || repeated.hold == nil || repeated.hold.Released {
		return doubtful, nil
	}
	if err := n.j.c.releaseByID(ctx, n, repeated.hold.Id); err != nil {
		doubtful.Hold.stopRenewing()
		return nil, err
	}
	return doubtful, nil
}

// releaseForwarded ends the first hold of an AddLayers whose repeat has not reached that hold's shard. A shard that has
// lost its forward decides the token afresh, and knows nothing of that hold. The repeat's hold is "" after a refusal.
func (n *note) releaseForwarded(ctx context.Context, repeated string) error {
	first := n.j.added[n.token]
	firstShard, _ := ids.ShardOf(first)
	if shard, granted := ids.ShardOf(repeated); first == "" || granted && shard == firstShard {
		return nil
	}
	n.releasing(first)
	return n.j.c.releaseByID(ctx, n, first)
}

// grantedNothing reports whether err is a final refusal, which proves that the token has no hold.
// An authentication error, for example, proves nothing: an earlier try may have made a hold.
func grantedNothing(err error) bool {
	return err != nil && !api.ReasonOf(err).Retryable() && !credentialRefused(err)
}

func (n *note) repeat(ctx context.Context) (*Kept, *held, error) {
	c := n.j.c
	kept := &Kept{Owner: n.entry.Owner, Foreign: n.foreign()}
	if n.entry.Pin != nil {
		req := &api.PinRequest{}
		if err := proto.Unmarshal(n.entry.Pin, req); err != nil {
			return nil, nil, err
		}
		resp, err := n.j.ledger.pin(ctx, req)
		kept.Hold = c.newHold(n, req, resp)
		return kept, &kept.Hold.held, err
	}
	req := &api.AddLayersRequest{}
	publish := &api.PublishRequest{}
	if err := errors.Join(proto.Unmarshal(n.entry.AddLayers, req), proto.Unmarshal(n.entry.Publish, publish)); err != nil {
		return nil, nil, err
	}
	resp, err := n.j.ledger.addLayers(ctx, withoutUploadURLs(req))
	kept.Draft = &Draft{
		held: held{c: c, note: n, hold: resp.GetHold(), layers: resp.GetLayers(), key: req.EncryptionKey},
		req:  req, uploaded: slices.Repeat([]bool{true}, len(req.Layers)),
	}
	if n.entry.Publish != nil {
		kept.Draft.publish = publish
		token, _ := ids.ParseToken(publish.Token) // it was made just after the uploads
		kept.Draft.uploadedAt = time.UnixMilli(min(token.UnixMilli(), time.Now().UnixMilli()))
	}
	return kept, &kept.Draft.held, err
}
