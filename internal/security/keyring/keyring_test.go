package keyring

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

var errDown = errors.New("the bucket is down")

// A fakeBucket has one object, and the conditions of a real store.
type fakeBucket struct {
	mu         sync.Mutex
	data       []byte
	writes     int
	down       bool
	used       bool // a shard has run
	false404s  int
	losesReply bool
}

func (b *fakeBucket) Repository() ids.Repository { return "repository" }

func (b *fakeBucket) ReadKeyring(context.Context) ([]byte, string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.down:
		return nil, "", errDown
	case b.false404s > 0:
		b.false404s--
		return nil, "", s3.ErrMissing
	case b.data == nil:
		return nil, "", s3.ErrMissing
	}
	return b.data, fmt.Sprint(b.writes), nil
}

func (b *fakeBucket) WriteKeyring(_ context.Context, data []byte, version string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.down:
		return errDown
	case version == "" && b.data != nil:
		return s3.ErrExists
	case version != "" && version != fmt.Sprint(b.writes):
		return errors.New("the object has another version")
	}
	b.data = data
	b.writes++
	if b.losesReply {
		return errDown
	}
	return nil
}

func (b *fakeBucket) CheckNew(context.Context) error {
	if b.used {
		return errors.New("the repository is in use")
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// masterFile writes a file that has exactly these keys.
func masterFile(t *testing.T, keys ...Key) string {
	path := filepath.Join(t.TempDir(), "master.key")
	setMasters(t, path, keys...)
	return path
}

func setMasters(t *testing.T, path string, keys ...Key) {
	var text strings.Builder
	for _, key := range keys {
		fmt.Fprintln(&text, masterLine(key))
	}
	must(t, os.WriteFile(path, []byte(text.String()), 0o600))
}

// newNode returns the options of a node with an empty directory.
func newNode(t *testing.T, bucket Bucket, masterFile string) Options {
	return Options{Bucket: bucket, MasterFile: masterFile, CacheFile: filepath.Join(t.TempDir(), "keyring.json"), Log: slog.New(slog.DiscardHandler)}
}

func start(t *testing.T, o Options) *Cache {
	t.Helper()
	c, err := Open(t.Context(), o)
	must(t, err)
	return c
}

func wantSameKeys(t *testing.T, got, want *Cache) {
	t.Helper()
	if len(got.ring.all()) != len(want.ring.all()) || !agree(got.ring.all(), want.ring.all()) {
		t.Fatalf("got root keys %v, want %v", fingerprints(got.ring.all()), fingerprints(want.ring.all()))
	}
}

func TestFoundersThatRaceEndWithOneRootKey(t *testing.T) {
	const founders = 8
	bucket := &fakeBucket{}
	master := masterFile(t, newKey())
	// Each founder has found no keyring before any of them writes one.
	racing := &racingBucket{fakeBucket: bucket}
	racing.arrived.Add(founders)
	caches := make([]*Cache, founders)
	errs := make([]error, founders)
	var wg sync.WaitGroup
	for i := range founders {
		o := newNode(t, racing, master)
		wg.Go(func() { caches[i], errs[i] = Open(t.Context(), o) })
	}
	wg.Wait()
	must(t, errors.Join(errs...))
	for _, c := range caches {
		wantSameKeys(t, c, caches[0])
	}
	if bucket.writes != 1 {
		t.Fatalf("the keyring was written %d times", bucket.writes)
	}
}

type racingBucket struct {
	*fakeBucket
	arrived sync.WaitGroup
}

func (b *racingBucket) CheckNew(context.Context) error {
	b.arrived.Done()
	b.arrived.Wait()
	return nil
}

func TestAFalse404MakesNoSecondKey(t *testing.T) {
	bucket := &fakeBucket{}
	master := masterFile(t, newKey())
	first := start(t, newNode(t, bucket, master))

	bucket.false404s = 2 // the listing shows nothing either
	late := newNode(t, bucket, master)
	if _, err := Open(t.Context(), late); err == nil || Fatal(err) {
		t.Fatalf("a node that was told 404 twice got %v, and should try again", err)
	}
	wantSameKeys(t, start(t, late), first)

	bucket.false404s = 1
	wantError(t, first.refresh(t.Context()), s3.ErrExists)
	if bucket.writes != 1 {
		t.Fatalf("the keyring was written %d times", bucket.writes)
	}
}

func TestAKeyringThatIsLostIsPutBackAndNeverReplaced(t *testing.T) {
	bucket := &fakeBucket{}
	master := masterFile(t, newKey())
	first := start(t, newNode(t, bucket, master))
	rolledBack := bucket.data
	must(t, AddRoot(t.Context(), bucket, master))
	must(t, first.refresh(t.Context()))
	if first.Ring().Current() != 2 {
		t.Fatal("the node did not learn of the second root key")
	}

	bucket.used = true
	bucket.data = nil
	if _, err := Open(t.Context(), newNode(t, bucket, master)); err == nil || bucket.data != nil {
		t.Fatalf("a new node replaced the keyring of a repository that is in use (error %v)", err)
	}
	for _, left := range [][]byte{nil, rolledBack} {
		bucket.data = left
		must(t, first.refresh(t.Context()))
		wantSameKeys(t, start(t, newNode(t, bucket, master)), first)
	}
}

// The operator has lost the master key, and brings an earlier one with a keyring from its time.
// A node's copy may one day be the only one, so it is mended without waiting for a restart.
func TestARunningNodeMendsItsOwnCopy(t *testing.T) {
	bucket := &fakeBucket{}
	o := newNode(t, bucket, masterFile(t, newKey()))
	running := start(t, o)
	for _, harm := range []func() error{
		func() error { return os.Remove(o.CacheFile) },
		func() error { return os.WriteFile(o.CacheFile, []byte("{}"), 0o600) },
	} {
		must(t, harm())
		must(t, running.refresh(t.Context()))
		bucket.down = true
		wantSameKeys(t, start(t, o), running)
		bucket.down = false
	}
}

// The copy matters most while the bucket's keyring is of no use, so mending it must not depend on that.
func TestANodeMendsItsCopyWhateverTheBucketSays(t *testing.T) {
	master := newKey()
	for name, spoil := range map[string]func(*fakeBucket){
		"it is down":             func(b *fakeBucket) { b.down = true },
		"its keyring is damaged": func(b *fakeBucket) { b.data = []byte("{}") },
		"it has other root keys": func(b *fakeBucket) { b.data = encode(b.Repository(), []Key{newKey()}, master) },
	} {
		t.Run(name, func(t *testing.T) {
			bucket := &fakeBucket{}
			o := newNode(t, bucket, masterFile(t, master))
			running := start(t, o)
			spoil(bucket)
			must(t, os.Remove(o.CacheFile))
			if running.refresh(t.Context()) == nil {
				t.Error("the bucket's fault is not reported")
			}
			wantSameKeys(t, start(t, o), running)
		})
	}
}

func TestARunningNodePutsNothingBackUnderALostMasterKey(t *testing.T) {
	bucket := &fakeBucket{}
	earlier := newKey()
	lost := newKey()
	file := masterFile(t, earlier)
	running := start(t, newNode(t, bucket, file))
	earlierKeyring := bucket.data
	setMasters(t, file, earlier, lost)
	must(t, Rotate(t.Context(), bucket, file))
	must(t, AddRoot(t.Context(), bucket, file))
	must(t, running.refresh(t.Context()))

	setMasters(t, file, earlier)
	bucket.data = earlierKeyring
	must(t, running.refresh(t.Context()))
	wantSameKeys(t, start(t, newNode(t, bucket, file)), running)
}

func TestAnotherKeyringIsNeitherTakenNorOverwritten(t *testing.T) {
	bucket := &fakeBucket{}
	key := newKey()
	o := newNode(t, bucket, masterFile(t, key))
	node := start(t, o)
	roots := node.ring.all()

	for _, tc := range []struct {
		planted []byte
		want    error
	}{
		{encode(bucket.Repository(), []Key{newKey()}, key), ErrConflict},
		// Somebody who can write to the bucket, and has learnt the first root key, offers a second.
		{encode(bucket.Repository(), []Key{roots[0], newKey()}, noMaster), ErrWrongMaster},
		{[]byte("{}"), errDamaged},
	} {
		bucket.data = tc.planted
		wantError(t, node.refresh(t.Context()), tc.want)
		if !bytes.Equal(bucket.data, tc.planted) || node.Ring().Current() != 1 || node.ring.all()[0] != roots[0] {
			t.Fatalf("after %v, the bucket or the ring has changed", tc.want)
		}
		wantSameKeys(t, start(t, o), node)
	}
}

func TestAWrongOrMissingMasterKeyIsFatalAndChangesNothing(t *testing.T) {
	bucket := &fakeBucket{}
	right := newNode(t, bucket, masterFile(t, newKey()))
	first := start(t, right)
	cached, err := os.ReadFile(right.CacheFile)
	must(t, err)

	damaged := filepath.Join(t.TempDir(), "damaged")
	must(t, os.WriteFile(damaged, []byte(masterLine(newKey())[:80]), 0o600))
	for _, path := range []string{masterFile(t, newKey()), "", "/no/such/file", damaged} {
		withCache := right
		withCache.MasterFile = path
		for _, o := range []Options{withCache, newNode(t, bucket, path)} {
			if _, err := Open(t.Context(), o); !Fatal(err) {
				t.Fatalf("with master key %q, got error %v", path, err)
			}
		}
	}
	// Nor does a running node follow a file that was overwritten by mistake.
	setMasters(t, right.MasterFile, newKey())
	wantError(t, first.refresh(t.Context()), ErrWrongMaster)

	after, err := os.ReadFile(right.CacheFile)
	must(t, err)
	if bucket.writes != 1 || !bytes.Equal(after, cached) {
		t.Fatal("a keyring was written")
	}
}

func TestNoCopyHasABareKey(t *testing.T) {
	bucket := &fakeBucket{}
	o := newNode(t, bucket, masterFile(t, newKey()))
	root := start(t, o).ring.all()[0]
	cached, err := os.ReadFile(o.CacheFile)
	must(t, err)
	for _, text := range [][]byte{bucket.data, cached} {
		d, err := decode(bucket.Repository(), text)
		must(t, err)
		_, _, err = d.open([]Key{noMaster})
		wantError(t, err, ErrWrongMaster)
		encoded := base64.StdEncoding.EncodeToString(root[:30])
		if bytes.Contains(d.Wrapped[0].Data, root[:]) || bytes.Contains(text, []byte(encoded)) {
			t.Fatal("the root key is stored bare")
		}
	}
}

// At each step of the runbook, the node restarts with the bucket down.
func TestRotation(t *testing.T) {
	bucket := &fakeBucket{}
	old := newKey()
	fresh := newKey()
	o := newNode(t, bucket, masterFile(t, old))
	node := start(t, o)
	wasOff := newNode(t, bucket, masterFile(t, old))
	start(t, wasOff)
	forgotten := start(t, newNode(t, bucket, masterFile(t, old)))
	restart := func() {
		t.Helper()
		must(t, node.refresh(t.Context()))
		bucket.down = true
		wantSameKeys(t, start(t, o), node)
		bucket.down = false
	}

	setMasters(t, o.MasterFile, old, fresh)
	restart()
	bucket.losesReply = true
	wantError(t, Rotate(t.Context(), bucket, o.MasterFile), errDown)
	bucket.losesReply = false
	restart()
	must(t, Rotate(t.Context(), bucket, o.MasterFile))
	setMasters(t, o.MasterFile, fresh)
	restart()

	_, err := Open(t.Context(), newNode(t, bucket, masterFile(t, old)))
	wantError(t, err, ErrWrongMaster)
	setMasters(t, wasOff.MasterFile, fresh)
	wantSameKeys(t, start(t, wasOff), node)

	// A node that never got the new key keeps what it has, and knows when that is too little.
	wantError(t, forgotten.refresh(t.Context()), ErrWrongMaster)
	if forgotten.Behind() {
		t.Fatal("a node that has every root key is behind")
	}
	must(t, AddRoot(t.Context(), bucket, o.MasterFile))
	wantError(t, forgotten.refresh(t.Context()), ErrWrongMaster)
	if !forgotten.Behind() {
		t.Fatal("a node that lacks a root key is not behind")
	}
}

// The operator skips the rotation itself, throws the old key away, and then deletes the object, as the guide says.
func TestAKeyringIsPutBackUnderAKeyThatIsLeft(t *testing.T) {
	bucket := &fakeBucket{}
	old := newKey()
	fresh := newKey()
	file := masterFile(t, old)
	running := start(t, newNode(t, bucket, file))
	setMasters(t, file, old, fresh)
	must(t, running.refresh(t.Context()))
	setMasters(t, file, fresh)
	wantError(t, running.refresh(t.Context()), ErrWrongMaster)

	bucket.data = nil
	must(t, running.refresh(t.Context()))
	wantSameKeys(t, start(t, newNode(t, bucket, file)), running)
}

func TestAClusterGetsItsFirstMasterKey(t *testing.T) {
	bucket := &fakeBucket{}
	o := newNode(t, bucket, "")
	bare := start(t, o)

	o.MasterFile = filepath.Join(t.TempDir(), "master.key")
	_, err := AddMaster(o.MasterFile)
	must(t, err)
	node := start(t, o)
	wantError(t, node.refresh(t.Context()), ErrWrongMaster)
	must(t, Rotate(t.Context(), bucket, o.MasterFile))
	must(t, node.refresh(t.Context()))
	wantSameKeys(t, node, bare)

	o.MasterFile = ""
	_, err = Open(t.Context(), o)
	wantError(t, err, ErrWrongMaster)
}

func TestSubkeysDifferByPurposeAndVersion(t *testing.T) {
	ring := NewRing(Key{1}, Key{2})
	seen := map[Key]bool{{1}: true, {2}: true}
	for _, purpose := range []Purpose{APIKeys, LayerKeys, Proofs} {
		for version := Version(1); version <= ring.Current(); version++ {
			key, err := ring.Subkey(purpose, version)
			must(t, err)
			if seen[key] {
				t.Fatalf("the key for %s, version %d, is not its own", purpose, version)
			}
			seen[key] = true
		}
	}
	for _, version := range []Version{0, 3} {
		_, err := ring.Subkey(APIKeys, version)
		wantError(t, err, ErrUnknownVersion)
	}
}

func TestNothingIsWrappedUnderARootKeyThatTheBucketLacks(t *testing.T) {
	bucket := &fakeBucket{}
	file := masterFile(t, newKey())
	o := newNode(t, bucket, file)
	running := start(t, o)
	first := bucket.data
	must(t, AddRoot(t.Context(), bucket, file))
	must(t, running.refresh(t.Context()))
	own := bucket.data
	bucket.data = first
	must(t, AddRoot(t.Context(), bucket, file))

	restarted := start(t, o)
	_, err := restarted.Ring().Wrap([]byte("key"))
	wantError(t, err, errNotCompared)
	for _, node := range []*Cache{running, restarted} {
		wantError(t, node.refresh(t.Context()), ErrConflict)
		_, err = node.Ring().Wrap([]byte("key"))
		wantError(t, err, ErrConflict)
	}

	bucket.data = own
	must(t, restarted.refresh(t.Context()))
	_, err = restarted.Ring().Wrap([]byte("key"))
	must(t, err)
}

func TestNothingIsWrappedUnderARootKeyThatCannotBePutBack(t *testing.T) {
	bucket := &fakeBucket{}
	file := masterFile(t, newKey())
	running := start(t, newNode(t, bucket, file))
	first := bucket.data
	must(t, AddRoot(t.Context(), bucket, file))
	must(t, running.refresh(t.Context()))

	bucket.data = first
	running.Bucket = readOnlyBucket{bucket}
	wantError(t, running.refresh(t.Context()), errReadOnly)
	_, err := running.Ring().Wrap([]byte("key"))
	wantError(t, err, errNotStored)

	running.Bucket = bucket
	must(t, running.refresh(t.Context()))
	_, err = running.Ring().Wrap([]byte("key"))
	must(t, err)
}

var errReadOnly = errors.New("the bucket takes no writes")

type readOnlyBucket struct{ *fakeBucket }

func (readOnlyBucket) WriteKeyring(context.Context, []byte, string) error { return errReadOnly }

// A link may lead to the copy that is kept safe. That must get the key by which the bucket will be wrapped.
func TestAMasterKeyIsAddedToTheFileBehindALink(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, "link")
	target := filepath.Join(dir, "target")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	if _, err := AddMaster(link); err == nil {
		t.Error("a link to a file that is not there was taken for no file")
	}
	_, first := AddMaster(target)
	added, second := AddMaster(link)
	text, err := os.ReadFile(target)
	if err = errors.Join(first, second, err); err != nil || !strings.Contains(string(text), added) {
		t.Errorf("the link's target lacks the new key (error: %v)", err)
	}
}

// Each run prints a fingerprint, by which its caller may then wrap the bucket.
func TestNoMasterKeyIsLostIfSeveralAreAddedAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	added := make([]string, 16)
	var adders sync.WaitGroup
	for i := range added {
		adders.Go(func() {
			if fingerprint, err := AddMaster(path); err == nil {
				added[i] = fingerprint
			}
		})
	}
	adders.Wait()
	text, err := os.ReadFile(path)
	for _, fingerprint := range added {
		if err != nil || fingerprint == "" || !strings.Contains(string(text), fingerprint) {
			t.Fatalf("the file lacks the key %q (error: %v)", fingerprint, err)
		}
	}
}

func TestOnlyFoundingNeedsAMasterKey(t *testing.T) {
	bucket := &fakeBucket{}
	strict := newNode(t, bucket, "")
	strict.FoundsOnlyWithMaster = true
	_, err := Open(t.Context(), strict)
	wantError(t, err, ErrMasterNeeded)
	if !Fatal(err) {
		t.Error("the node would wait, and not tell its operator")
	}

	founder := start(t, newNode(t, bucket, ""))
	wantSameKeys(t, start(t, strict), founder)
}

func TestARetiredMasterKeyOpensNoRootKeyThatASalvagePutsBack(t *testing.T) {
	bucket := &fakeBucket{}
	retired, present := newKey(), newKey()
	file := masterFile(t, retired)
	o := newNode(t, bucket, file)
	node := start(t, o)
	backup := bucket.data
	setMasters(t, file, retired, present)
	must(t, Rotate(t.Context(), bucket, file))
	must(t, AddRoot(t.Context(), bucket, file))
	must(t, node.refresh(t.Context()))

	bucket.data = backup
	disks := []string{filepath.Dir(o.CacheFile)}
	if _, err := ReadWithCopies(t.Context(), bucket, file, disks); err == nil {
		t.Fatal("the salvage goes on under the retired key")
	}
	must(t, Rotate(t.Context(), bucket, file))
	salvaged, err := ReadWithCopies(t.Context(), bucket, file, disks)
	must(t, err)
	must(t, salvaged.PutBack(t.Context()))
	_, err = Read(t.Context(), bucket, masterFile(t, retired))
	wantError(t, err, ErrWrongMaster)
	wantSameKeys(t, start(t, newNode(t, bucket, masterFile(t, present))), node)
}
