package client

import (
	"context"
	"encoding/json"
	"maps"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// A ledger keeps what a holder needs to outlast a shard's loss of early answers: its tickets (tickets.go), the grants
// and releases that are not settled (receipts.go), and the groups that it has heard of. docs/internals/log.md has the rules.
//
// Each Journal has one, and the Client has one in memory for its other Hosts. It stays empty if the cluster issues no tickets.
type ledger struct {
	unwanted unwantedPins

	c          *Client
	file       *kvfile.File // nil for the Client's own
	name       string       // tells an operator whose tickets these are
	repository string

	life     context.Context
	stop     context.CancelFunc
	sweeping sync.Once

	mu          sync.Mutex
	noTickets   bool // set if no more are to be taken
	durable     bool // for new tickets
	unrecovered bool // set until Recover has found the holds of the journal's last process
	keeper      Keeper
	tickets     map[uint32]*ticket // by the holder's number
	answers     map[string]*answer // by key
	keyOf       map[string]string  // the key in answers of each hold and successor
	groups      map[uint32]uint64  // the latest of each shard
	shipped     map[uint32]uint64  // how far each shard's latest group has shipped
	confirming  map[uint32]bool    // the shards for which confirmGroup is running
	foreign     map[string]ledgerEntry
}

// These begin the keys of a ledger's entries in the journal, where all other keys are tokens.
const (
	ledgerPrefix = "@"
	ticketPrefix = "@ticket/"
	answerPrefix = "@answer/"
	groupsKey    = "@groups"
)

// A ledgerEntry has one of its last three fields.
type ledgerEntry struct {
	Repository string `json:"repository"`
	Journal    string `json:"journal"` // as in entry

	Ticket *ticket           `json:"ticket,omitempty"`
	Answer *answer           `json:"answer,omitempty"`
	Groups map[uint32]uint64 `json:"groups,omitempty"`
}

func newLedger(c *Client, file *kvfile.File, repository, name string) *ledger {
	l := &ledger{
		c: c, file: file, repository: repository, name: name,
		tickets: map[uint32]*ticket{}, answers: map[string]*answer{}, keyOf: map[string]string{},
		groups: map[uint32]uint64{}, shipped: map[uint32]uint64{}, confirming: map[uint32]bool{}, foreign: map[string]ledgerEntry{},
	}
	l.life, l.stop = context.WithCancel(context.Background())
	c.ledgers.Store(l, true)
	return l
}

// ledgerOf returns the ledger for the requests of a note, which may be nil.
func (c *Client) ledgerOf(n *note) *ledger {
	if n == nil {
		return c.ledger
	}
	return n.j.ledger
}

// requestsIn removes the ledger's entries from those of a journal.
func requestsIn(lines map[string][]byte) map[string][]byte {
	maps.DeleteFunc(lines, func(key string, _ []byte) bool { return strings.HasPrefix(key, ledgerPrefix) })
	return lines
}

// load goes on where the journal's last process stopped. It puts aside what was written in another file
// or boot. A copy that answered with the original's ticket would vouch for grants that it does not know.
func (l *ledger) load() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, line := range l.file.Entries() {
		l.unrecovered = true
		if !strings.HasPrefix(key, ledgerPrefix) {
			continue
		}
		var e ledgerEntry
		if err := json.Unmarshal(line, &e); err != nil {
			l.stop()
			return err
		}
		switch {
		case e.Repository != l.repository:
		case e.Journal == l.file.ID():
			l.adopt(e)
		default:
			l.foreign[key] = e
		}
	}
	return nil
}

// adopt needs the lock mu.
func (l *ledger) adopt(e ledgerEntry) {
	switch {
	case e.Ticket != nil:
		l.startTicket(e.Ticket)
	case e.Answer != nil && e.Answer.Hold != "":
		l.track(e.Answer)
	}
	for shard, group := range e.Groups {
		l.groups[shard] = max(l.groups[shard], group)
	}
}

// resolveForeign adopts the entries that load has put aside, or else forgets them. It keeps, for
// restoreForeignPin, the answers to the requests that are not recovered yet.
func (l *ledger) resolveForeign(takenOver bool, unrecovered map[string][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, e := range l.foreign {
		switch {
		case takenOver:
			l.write(key, e)
			l.adopt(e)
		case e.Answer != nil && unrecovered[e.Answer.Token] != nil:
			continue
		case key != groupsKey:
			l.erase(key)
		}
		delete(l.foreign, key)
	}
}

// restoreForeignPin presents the receipt of a pin from another file or boot, whose shard may have lost it (B11). That
// vouches for nothing, and can only keep more, so a copy of the journal may do it too.
func (l *ledger) restoreForeignPin(ctx context.Context, token string) error {
	l.mu.Lock()
	a := l.foreign[answerPrefix+token].Answer
	l.mu.Unlock()
	if a == nil || a.Released || a.Add != nil {
		return nil
	}
	return l.settle(ctx, a)
}

// write does not sync. Only a power cut can lose the entry, and a holder whose data outlasts one calls Journal.Sync.
func (l *ledger) write(key string, e ledgerEntry) {
	if l.file != nil {
		e.Repository = l.repository
		e.Journal = l.file.ID()
		line, _ := json.Marshal(e) // this cannot fail for these field types
		l.file.Set(key, line)
	}
}

func (l *ledger) erase(key string) {
	if l.file != nil {
		l.file.Set(key, nil)
	}
}

// isWritten reports whether the next process would find all that has been written.
func (l *ledger) isWritten() bool { return l.file == nil || l.file.Intact() }

func (l *ledger) sync() error {
	if l.file == nil {
		return nil
	}
	return l.file.Sync()
}

// learn notes the groups of a reply, and how far they have shipped. The caller must hold the lock mu.
func (l *ledger) learn(progress []*api.Progress) {
	for _, p := range progress {
		switch known := l.groups[p.Shard]; {
		case p.Group == known:
			l.shipped[p.Shard] = max(l.shipped[p.Shard], p.ShippedBelow)
		case p.Group > known:
			l.setGroup(p.Shard, p.Group, p.ShippedBelow)
		}
	}
}

// close ends the background work, and leaves what is unfinished to the journal's next process.
func (l *ledger) close() {
	l.stop()
	l.c.ledgers.Delete(l)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noTickets = true
	if len(l.tickets) == 0 && l.file != nil && l.file.Has(groupsKey) {
		l.erase(groupsKey) // the next ticket comes with them
	}
}
