package auth

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

const (
	refreshEvery   = 2 * time.Second
	refreshTimeout = 5 * time.Second

	// A node asks its peers once the bucket's last listing is older than askPeersAfter.
	askPeersAfter   = 2500 * time.Millisecond
	askPeersEvery   = 500 * time.Millisecond
	askPeersTimeout = 1500 * time.Millisecond

	// listLife is for how long a node serves on a list that nobody has confirmed again.
	listLife = 6 * time.Second
)

// A Peer is another node.
type Peer interface {
	ListRevoked(context.Context, *api.ListRevokedRequest) (*api.ListRevokedResponse, error)
	Revoke(context.Context, *api.RevokeRequest) (*api.RevokeResponse, error)
}

// Bucket is where revocations and the records of API keys are kept. They are not in the catalog, so that
// restoring an old catalog cannot undo one.
type Bucket interface {
	Revoke(ctx context.Context, credential, by string) error
	// Revoked must limit the time of each of its requests.
	Revoked(ctx context.Context) ([]string, error)

	RecordAPIKey(ctx context.Context, id string, record []byte) error
	APIKeys(ctx context.Context) ([]string, error)
	ReadAPIKey(ctx context.Context, id string) ([]byte, error)
}

// revocations is a node's copy of the bucket's list. It only grows, so lists can be merged in any
// order. While the bucket does not answer, the node merges its peers' lists. It is kept on disk too,
// so that the nodes can restart while the store is down.
type revocations struct {
	bucket Bucket
	peers  func() ([]Peer, error)
	path   string
	set    atomic.Pointer[map[string]bool]
	known  atomic.Bool // the bucket has been asked, and either it or the file has answered
	// someRoot says that set has the ID of a root key.
	someRoot atomic.Bool

	// These are the times at which the node began to ask, the last time that the bucket answered,
	// and the last time that a majority of the nodes did.
	listed, agreed atomic.Pointer[time.Time]
	// allAnswered is the same for the last time that every node answered, whether or not its own list was confirmed.
	allAnswered atomic.Pointer[time.Time]
	peersClock  peersClock

	mu     sync.Mutex
	onDisk bool // the file has all of set
	usable bool // set includes a complete listing, from the bucket or the file

	streams sync.Map // io.Closer → the ID of its credential
}

func openRevocations(bucket Bucket, peers func() ([]Peer, error), dir string) *revocations {
	if peers == nil {
		peers = func() ([]Peer, error) { return nil, nil }
	}
	r := &revocations{bucket: bucket, peers: peers, path: filepath.Join(dir, "revoked")}
	set := map[string]bool{}
	text, _ := os.ReadFile(r.path) // without the file, clients wait until the bucket answers
	if lines := strings.Fields(string(text)); len(lines) > 0 && string(text) == fileOf(lines[1:]) {
		r.onDisk = true
		r.usable = true
		for _, id := range lines[1:] {
			set[id] = true
		}
		r.someRoot.Store(slices.ContainsFunc(lines[1:], isRootID))
	}
	r.set.Store(&set)
	return r
}

// RevokedIn returns the revoked credentials that a node has noted in its directory.
func RevokedIn(dir string) []string { return openRevocations(nil, nil, dir).list() }

func isRootID(id string) bool { return strings.HasPrefix(id, "root-") }

func fileOf(credentials []string) string {
	text := strings.Join(credentials, "\n")
	return fmt.Sprintf("%08x\n%s", crc32.ChecksumIEEE([]byte(text)), text)
}

func (r *revocations) has(id string) (revoked, known bool) {
	known = r.known.Load() // read this first, because it is written last
	return (*r.set.Load())[id], known
}

// contains reports whether a credential is revoked. Unlike has, it assumes that the list is known,
// which is true for any call that has passed authenticate.
func (r *revocations) contains(id string) bool { return (*r.set.Load())[id] }

// closeWith closes a stream if its credential is revoked later.
func (r *revocations) closeWith(id string, stream io.Closer) (stop func()) {
	r.streams.Store(stream, id)
	return func() { r.streams.Delete(stream) }
}

func (r *revocations) list() []string { return slices.Sorted(maps.Keys(*r.set.Load())) }

// isRecent reports whether the bucket or a majority of the nodes has lately confirmed the list.
func (r *revocations) isRecent() bool {
	return within(r.listed.Load(), listLife) || within(r.agreed.Load(), listLife)
}

// wasConfirmed reports whether they have done so since the node started. Until then the list may be
// from an old disk, and lack a revocation of which this node was told.
func (r *revocations) wasConfirmed() bool { return r.listed.Load() != nil || r.agreed.Load() != nil }

func within(then *time.Time, d time.Duration) bool { return then != nil && time.Since(*then) < d }

// add revokes a credential. This node refuses it at once, even if the bucket cannot be told.
func (r *revocations) add(ctx context.Context, id, by string) error {
	err := r.remember(id)
	return cmp.Or(r.bucket.Revoke(ctx, id, by), err)
}

func (r *revocations) remember(id string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.merge([]string{id})
}

// tellPeers returns nil once at least half of the nodes know of a revocation. A majority that has
// lost the bucket serves on its own lists, and it then includes one of those nodes.
func (r *revocations) tellPeers(ctx context.Context, id string) error {
	peers, err := r.peers()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askPeersTimeout)
	defer cancel()
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			_, err := peer.Revoke(ctx, &api.RevokeRequest{Credential: id, Stored: true})
			answers <- err
		}()
	}
	nodes := len(peers) + 1
	told := 1
	for answered := 0; 2*told < nodes; answered++ {
		if answered == len(peers) {
			return fmt.Errorf("only %d of %d nodes could be told", told, nodes)
		}
		if <-answers == nil {
			told++
		}
	}
	return nil
}

func (r *revocations) refresh(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	listed, err := r.bucket.Revoked(ctx)
	answered := err == nil
	r.mu.Lock()
	if answered {
		r.usable = true
		err = r.merge(listed)
		r.listed.Store(&began)
	}
	r.known.Store(r.usable)
	r.mu.Unlock()
	if !answered {
		return refreshEvery, err
	}
	return refreshEvery, cmp.Or(r.storeUnlisted(ctx, listed), err)
}

// storeUnlisted gives the bucket the revocations that it could not be told of. Otherwise this node
// would show a credential as revoked that the others still accept.
func (r *revocations) storeUnlisted(ctx context.Context, listed []string) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	unlisted := maps.Clone(*r.set.Load())
	for _, id := range listed {
		delete(unlisted, id)
	}
	for id := range unlisted {
		if err := r.bucket.Revoke(ctx, id, "a caller that could not wait for the store"); err != nil {
			return err
		}
	}
	return nil
}

// askPeers merges the other nodes' lists, if the bucket has not answered lately.
func (r *revocations) askPeers(ctx context.Context) (time.Duration, error) {
	if within(r.listed.Load(), askPeersAfter) {
		return askPeersEvery, nil
	}
	peers, err := r.peers()
	if err != nil {
		return askPeersEvery, err
	}
	ctx, cancel := context.WithTimeout(ctx, askPeersTimeout)
	defer cancel()
	began := time.Now()
	lists := make([]*api.ListRevokedResponse, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() { lists[i], _ = peer.ListRevoked(ctx, &api.ListRevokedRequest{}) }) // a peer that is down has no say
	}
	asking.Wait()
	lists = slices.DeleteFunc(lists, func(list *api.ListRevokedResponse) bool { return list == nil })
	r.peersClock.note(lists)
	var all []string
	votes := 0
	if r.wasConfirmed() {
		votes++
	}
	for _, list := range lists {
		all = append(all, list.Credentials...)
		if !list.Unconfirmed {
			votes++
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	err = r.merge(all)
	if 2*votes > len(peers)+1 {
		r.agreed.Store(&began)
	}
	if len(lists) == len(peers) {
		r.allAnswered.Store(&began)
	}
	return askPeersEvery, err
}

func (r *revocations) merge(credentials []string) error {
	set := maps.Clone(*r.set.Load())
	for _, id := range credentials {
		r.onDisk = r.onDisk && set[id]
		set[id] = true
	}
	if slices.ContainsFunc(credentials, isRootID) {
		r.someRoot.Store(true)
	}
	r.set.Store(&set)
	for stream, id := range r.streams.Range {
		if set[id.(string)] {
			stream.(io.Closer).Close()
		}
	}
	if r.onDisk || !r.usable {
		return nil
	}
	err := dirs.WriteFile(r.path, []byte(fileOf(r.list())))
	r.onDisk = err == nil
	return err
}
