package shipper

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestTheLogIsWrittenUnderTheNewestRootKey(t *testing.T) {
	ring := keyring.NewRing(keyring.Key{1}, keyring.Key{2})
	if version := KeysOf(ring).Current(); version != 2 {
		t.Errorf("after a second root key was added, the log is written under key %d", version)
	}
}

func TestAChangeOfKeyIsFollowedByABase(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.Archive.Keys = KeysOf(keyring.NewRing(keyring.Key{1}))
	w.check(l.ship())
	l.Archive.Keys = KeysOf(keyring.NewRing(keyring.Key{1}, keyring.Key{2}))
	l.commit(1)
	w.check(errors.Join(l.work(), l.ship()))
	if base, _ := l.Confirmed().Base(); base.Key != 2 {
		t.Errorf("the newest base is under key %d", base.Key)
	}
}

// keyringBucket is a new repository's place for its keyring.
type keyringBucket struct{ data []byte }

func (*keyringBucket) Repository() ids.Repository     { return "repo" }
func (*keyringBucket) CheckNew(context.Context) error { return nil }

func (b *keyringBucket) ReadKeyring(context.Context) ([]byte, string, error) {
	if b.data == nil {
		return nil, "", s3.ErrMissing
	}
	return b.data, "version", nil
}

func (b *keyringBucket) WriteKeyring(_ context.Context, data []byte, _ string) error {
	b.data = data
	return nil
}

// A leader that took the key for lost would begin the log anew, and its past would be trimmed.
func TestARootKeyThatANodeHasYetToHearOfIsNotLost(t *testing.T) {
	node, err := keyring.Open(t.Context(), keyring.Options{Bucket: &keyringBucket{}, CacheFile: filepath.Join(t.TempDir(), "keyring"), Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := KeysOf(node.Ring()).Key(2); err == nil || errors.Is(err, bucketlog.ErrKey) {
		t.Errorf("a node that has not read the keyring since got %v", err)
	}
	if _, err := KeysOf(keyring.NewRing(keyring.Key{1})).Key(2); !errors.Is(err, bucketlog.ErrKey) {
		t.Errorf("a ring that never grows got %v", err)
	}
}
