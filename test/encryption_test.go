package test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/layer"
)

func TestEncryption(t *testing.T) {
	play(t, 1, 3, []scenario{
		{"TheBucketShowsNothing", theBucketShowsNothing},
		{"NoReferenceWithoutItsKey", noReferenceWithoutItsKey},
		{"ForksOnOtherShards", forksOnOtherShards},
		{"AMergeUnderAPush", aMergeUnderAPush},
		{"TheKeyringIsLost", theKeyringIsLost},
		{"FsckFindsAKeyThatDoesNotOpen", fsckFindsAKeyThatDoesNotOpen},
		{"ALostHoldIsPinnedAgain", aLostHoldIsPinnedAgain},
	})
}

func TestRotatingTheMasterKey(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.WithoutLease = true       // so that pins go on without the bucket
		c.Testing.RecordEvery = time.Second // a restored cluster waits for three of these
	}})
	t.Run("KeysWithTheBucketDown", func(t *testing.T) { keysWithTheBucketDown(enter(t, cluster)) })
	t.Run("UnderLoad", func(t *testing.T) { rotateUnderLoad(enter(t, cluster)) })
}

func (w *world) pushFile(o files.PushOptions, name string, data []byte) *api.Snapshot {
	w.Helper()
	o.Files = []files.File{{Name: name, Path: w.file(data)}}
	o.Namespace = w.namespace()
	s, err := files.Push(w.ctx, w.host, o)
	w.check(err)
	return s
}

// contentsOf returns the bytes of every file under some directories, and those of each backup decompressed.
func (w *world) contentsOf(dirs ...string) (all []byte, backups int) {
	for _, dir := range dirs {
		// A file that goes during the walk is of no interest.
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			all = append(all, data...)
			if strings.Contains(path, "/log/") && strings.Contains(path, ".part") {
				all = append(all, decompressPart(data)...)
				backups++
			}
			return nil
		})
	}
	return all, backups
}

// decompressPart returns the rows in the part of a base, unless that is encrypted.
func decompressPart(data []byte) []byte {
	const keyingSize, checksumSize = 20, 4
	lines := bytes.SplitN(data, []byte("\n"), 3)
	rest := lines[len(lines)-1]
	if len(rest) < keyingSize+checksumSize {
		return nil
	}
	body := rest[keyingSize : len(rest)-checksumSize]
	if size, err := s2.DecodedLen(body); err != nil || size > 64<<20 {
		return nil
	}
	plain, _ := s2.Decode(nil, body)
	return plain
}

func theBucketShowsNothing(w *world) {
	secrets := map[string][]byte{}
	// Noise is stored as it is, so its bytes would show in a layer in the clear.
	guestFile := func(what string) (name string, data []byte) {
		name = "file-" + token()
		data = noise(3 * layer.ChunkSize)
		sum := layer.SumOf(data[:block])
		secrets["the name of "+what] = []byte(name)
		secrets["the bytes of "+what] = data[block:][:32]
		secrets["a block's sum of "+what] = sum[:]
		return name, data
	}
	name, data := guestFile("a file in the clear")
	w.pushFile(files.PushOptions{NoEncryption: true}, name, data)
	stored, _ := w.contentsOf(w.store.Dir)
	for what, secret := range secrets {
		w.expect(bytes.Contains(stored, secret), "that the search misses "+what)
	}
	clear(secrets)

	rootName, rootData := guestFile("a root")
	root := w.pushFile(files.PushOptions{}, rootName, rootData)
	childName, childData := guestFile("a child")
	child := w.cli(0, "push", "--parent", root.Id, childName+"="+w.file(childData))
	squashed := w.cli(0, "squash", "--keep", child)
	for _, id := range []string{root.Id, child, squashed} {
		key := w.pin(id).EncryptionKey() // the hold stays, so that the backup has it
		w.expect(len(key) == ids.EncryptionKeySize, key)
		secrets["the key of "+id] = key
		secrets["the key of "+id+" in base64"] = []byte(base64.StdEncoding.EncodeToString(key[:30]))
	}
	w.wantFiles(squashed, map[string][]byte{rootName: rootData, childName: childData})
	w.cli(0, "backup", "take")
	w.cli(0, "fsck", "--sample", "all", "--whole")

	node := w.cluster.Nodes()[0]
	stored, backups := w.contentsOf(w.store.Dir, node.Dir, node.Log)
	w.expect(backups > 0, "that no backup was searched")
	for what, secret := range secrets {
		if bytes.Contains(stored, secret) {
			w.Errorf("the bucket or the node's disk shows %s", what)
		}
	}
}

// encryptedLayer returns a layer that the catalog takes for encrypted.
func encryptedLayer() client.Source {
	key := noise(ids.EncryptionKeySize)
	source := client.Bytes("disk"+string(ids.CheckOfKey(key)), noise(100))
	source.Key = key
	return source
}

func (w *world) wantKey(hold *client.Hold, err error, want []byte) {
	w.Helper()
	w.check(err)
	w.expect(bytes.Equal(hold.EncryptionKey(), want), "another key")
	again, err := w.sdk.OpenHold(w.ctx, hold.ID())
	w.check(err)
	w.expect(bytes.Equal(again.EncryptionKey(), want), "another key from GetHold")
	w.check(again.Release(w.ctx))
}

func noReferenceWithoutItsKey(w *world) {
	lower := encryptedLayer()
	upper := encryptedLayer()
	for what, sources := range map[string][]client.Source{
		"no key":                      {{Spec: upper.Spec}},
		"another layer's key":         {{Spec: upper.Spec, Key: lower.Key}},
		"a key for a clear layer":     {{Spec: randomLayers(1)[0].Spec, Key: lower.Key}},
		"a clear layer on top of one": {lower, randomLayers(1)[0]},
	} {
		_, err := w.host.AddLayers(w.ctx, "", sources...)
		w.expect(errors.Is(err, api.WrongKey), fmt.Sprint(err, " for ", what))
	}
	draft := w.add("", lower, upper)
	w.check(draft.Seal(w.ctx))
	_, err := w.host.AddLayers(w.ctx, draft.Head(), randomLayers(1)...)
	w.wantError(err, api.WrongKey)

	// The lower layer has no reference that carries its key.
	lowerID := draft.Layers()[0].Id
	publish := func(head string, key []byte) (string, error) {
		reply, err := w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: head, EncryptionKey: key})
		return reply.GetSnapshot().GetId(), err
	}
	for _, key := range [][]byte{nil, upper.Key} {
		_, err = w.host.PinLayerWithKey(w.ctx, lowerID, key)
		w.wantError(err, api.WrongKey)
		_, err = publish(lowerID, key)
		w.wantError(err, api.WrongKey)
	}
	hold, err := w.host.PinLayerWithKey(w.ctx, lowerID, lower.Key)
	w.wantKey(hold, err, lower.Key)

	// The upper one's key passes from the draft's hold to a snapshot, and from that to a hold.
	_, err = publish(draft.Head(), lower.Key)
	w.wantError(err, api.WrongKey)
	snapshot, err := publish(draft.Head(), nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	hold, err = w.host.PinLayer(w.ctx, draft.Head())
	w.wantKey(hold, err, upper.Key)

	// A retry gets the key for as long as its hold lasts, even when the snapshot has gone.
	hold = w.pin(snapshot)
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	retry, err := w.sdk.Raw().Pin(w.ctx, hold.Request())
	w.check(err)
	w.expect(bytes.Equal(retry.EncryptionKey, upper.Key), "another key for a retry")
	w.wantKey(hold, nil, upper.Key)
	retry, err = w.sdk.Raw().Pin(w.ctx, hold.Request())
	w.check(err)
	w.expect(retry.Hold.Released && retry.EncryptionKey == nil, retry)
}

func forksOnOtherShards(w *world) {
	base := noise(2 * block)
	template := w.pushFile(files.PushOptions{}, "base", base)
	var fork *api.Snapshot
	var own []byte
	eventually(w, "a fork lands on another shard", func() bool {
		own = noise(block)
		fork = w.pushFile(files.PushOptions{Parent: template.Id}, "own", own)
		return shardOf(fork.Id) != shardOf(template.Id)
	})
	// Links carry no key, so the template's is now only in its forks' indexes.
	w.check(w.sdk.DeleteSnapshot(w.ctx, template.Id))
	_, err := w.host.PinLayer(w.ctx, template.Head)
	w.wantError(err, api.WrongKey)
	w.wantFiles(fork.Id, map[string][]byte{"base": base, "own": own})
	w.wantFiles(w.cli(0, "squash", "--onto", template.Head, fork.Id), map[string][]byte{"base": base, "own": own})
	w.cli(0, "fsck")
}

// A push builds its layer on the whole chain, and may then find that it has to lie on a merged copy.
func aMergeUnderAPush(w *world) {
	const budget = 20 << 10
	want := map[string][]byte{"disk": noise(4 * block)}
	snapshot := w.pushFile(files.PushOptions{NoEncryption: true}, "disk", want["disk"])
	for depth := 1; len(w.chain(snapshot.Id)) == depth; depth++ {
		w.expect(depth < 10, "a chain that is never merged")
		copy(want["disk"][depth%4*block:], noise(block))
		snapshot = w.pushFile(files.PushOptions{Parent: snapshot.Id, IndexBudget: budget}, "disk", want["disk"])
		w.wantFiles(snapshot.Id, want)
	}
}

func (w *world) keyringPath() string {
	return objectPath(w.store, "tidemark/"+w.topology().Repository+"/keyring.json")
}

func theKeyringIsLost(w *world) {
	want := map[string][]byte{"disk": noise(block)}
	snapshot := w.pushFile(files.PushOptions{}, "disk", want["disk"])
	node := w.cluster.Nodes()[0]
	bucket := w.cluster.Stores()[0]
	keyring := w.keyringPath()
	hold := w.pin(snapshot.Id)

	// The node starts from its own copy. Being the only one, it grants nothing until it has read its ownership records.
	node.Kill()
	bucket.Kill()
	w.start(node)
	w.topology() // it waits for the node
	w.restart(bucket)
	w.wantKey(w.pin(snapshot.Id), nil, hold.EncryptionKey())

	node.Stop()
	settings, err := config.Load(node.Config)
	w.check(err)
	other := filepath.Join(w.TempDir(), "other.key")
	w.cli(0, "keys", "add", other)
	for master, text := range map[string]string{other: "is not in the file", "": "has no master_key", other + ".gone": "cannot be read"} {
		settings.MasterKey = master
		path := filepath.Join(w.TempDir(), "node.toml")
		w.check(settings.Save(path))
		w.wantText(w.cli(1, "serve", "--config", path), text)
	}

	w.check(os.Remove(keyring))
	w.restart(node)
	eventually(w, "the node has put the keyring back", func() bool {
		_, err := os.Stat(keyring)
		return err == nil
	})
	w.cli(0, "keys", "status", "--config", node.Config)
	w.wantFiles(snapshot.Id, want)
}

// Both copies of the keyring go back to before its second root key, as when two disks are restored.
func fsckFindsAKeyThatDoesNotOpen(w *world) {
	node := w.cluster.Nodes()[0]
	settings, err := config.Load(node.Config)
	w.check(err)
	settings.Collector.RetentionRest = 200 * time.Millisecond
	w.check(settings.Save(node.Config))
	copies := []string{w.keyringPath(), filepath.Join(node.Dir, "keyring.json")}
	restartWith := func(keyring []byte) {
		node.Stop()
		for _, path := range copies {
			w.check(os.WriteFile(path, keyring, 0o600))
		}
		w.restart(node)
	}
	older := w.pushFile(files.PushOptions{}, "disk", noise(block))
	early, err := os.ReadFile(copies[0])
	w.check(err)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	late, err := os.ReadFile(copies[0])
	w.check(err)
	restartWith(late)
	want := map[string][]byte{"disk": noise(block)}
	snapshot := w.pushFile(files.PushOptions{}, "disk", want["disk"])

	restartWith(early)
	eventually(w, "status says so before anybody has asked for the snapshot", func() bool {
		status, _ := w.command(localtest.Binary(w), "status").CombinedOutput() // it fails if there is a problem
		return bytes.Contains(status, []byte("cannot decrypt snapshot "+snapshot.Id))
	})
	status, _ := w.command(localtest.Binary(w), "status").CombinedOutput()
	w.expect(!bytes.Contains(status, []byte("All is well")), "status says that all is well")
	w.wantText(string(status), "keep every copy of keyring.json")
	w.expect(w.metrics()["tidemark_shard_problem"] == 1, "the alert has nothing to fire on")
	w.wantText(w.cli(5, "fsck"), snapshot.Id+" cannot be decrypted")

	// The older snapshot is now the only one that can be restored, and must not give way to the other.
	w.wantText(w.cli(4, "prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes"), "cannot be decrypted")
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}))
	letRetentionRun()
	w.wantListed(older.Id, snapshot.Id)

	restartWith(late)
	eventually(w, "the rule has deleted the older snapshot", func() bool { return len(w.listed()) == 1 })
	w.cli(0, "fsck")
	w.wantFiles(snapshot.Id, want)
}

func aLostHoldIsPinnedAgain(w *world) {
	want := map[string][]byte{"lower": noise(block)}
	lower := w.pushFile(files.PushOptions{}, "lower", want["lower"])
	upper := w.pushFile(files.PushOptions{Parent: lower.Id}, "upper", noise(block))
	hold, err := w.host.PinLayer(w.ctx, lower.Head) // the key comes from the snapshot
	w.check(errors.Join(err, w.sdk.DeleteSnapshot(w.ctx, lower.Id), hold.Release(w.ctx)))

	// What the SDK would repeat works with no other reference to take the key from.
	repeated := hold.Request()
	again, err := w.host.PinLayerWithKey(w.ctx, repeated.GetLayer(), repeated.EncryptionKey)
	w.check(err)
	dir := w.TempDir()
	_, err = files.Restore(w.ctx, again, dir, files.RestoreOptions{})
	w.check(errors.Join(err, w.sdk.DeleteSnapshot(w.ctx, upper.Id)))
	w.wantDir(dir, want)
}

// checkpointing pushes chains and restores each snapshot until it is stopped. It returns what it saved.
func (w *world) checkpointing(workers int) (stop func() map[string][]byte) {
	ctx, cancel := context.WithCancel(w.ctx)
	var mu sync.Mutex
	saved := map[string][]byte{}
	var running sync.WaitGroup
	for range workers {
		dir := w.TempDir()
		running.Go(func() {
			var parent string
			for ctx.Err() == nil {
				data := noise(2 * block)
				id, err := w.pushAndCompare(dir, parent, data)
				if err != nil {
					w.Error(err)
					return
				}
				parent = id
				mu.Lock()
				saved[id] = data
				mu.Unlock()
			}
		})
	}
	wait := func() map[string][]byte {
		cancel()
		running.Wait()
		return saved
	}
	w.Cleanup(func() { wait() })
	return wait
}

func (w *world) pushAndCompare(dir, parent string, data []byte) (string, error) {
	path := filepath.Join(dir, "source")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return "", err
	}
	s, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: parent, Files: []files.File{{Name: "disk", Path: path}}})
	if err != nil {
		return "", err
	}
	hold, err := w.host.Pin(w.ctx, s.Id)
	if err != nil {
		return "", err
	}
	_, err = files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	got, _ := os.ReadFile(filepath.Join(dir, "disk"))
	if err == nil && !bytes.Equal(got, data) {
		err = fmt.Errorf("%s has other bytes", s.Id)
	}
	return s.Id, errors.Join(err, hold.Release(w.ctx))
}

// Every node restarts while the bucket is down, so whichever grants the pin has had only its own copy of the keyring.
func keysWithTheBucketDown(w *world) {
	w.check(w.host.TakeTicket(w.ctx))
	snapshot := w.pushFile(files.PushOptions{}, "disk", noise(block))
	key := w.pin(snapshot.Id).EncryptionKey()
	bucket := w.cluster.Stores()[0]
	bucket.Kill()
	for _, node := range w.cluster.Nodes() {
		node.Kill()
		w.restart(node)
	}
	w.wantKey(w.pin(snapshot.Id), nil, key)
	w.restart(bucket)
}

// This follows the runbook in docs/how-to/encryption.md, and then restores a backup from before it.
func rotateUnderLoad(w *world) {
	first := map[string][]byte{"disk": noise(block)}
	old := w.pushFile(files.PushOptions{}, "disk", first["disk"])
	backup := w.cli(0, "backup", "take")
	master := w.cluster.MasterKey()
	oldKey, err := os.ReadFile(master)
	w.check(err)
	nodes := w.cluster.Nodes()
	stop := w.checkpointing(2)

	fingerprint := w.cli(0, "keys", "add", master)
	nodes[0].Kill()
	w.restart(nodes[0])
	nodes[1].Kill() // it misses the rest, and comes back with only the new key
	w.wantText(w.cli(0, "keys", "rotate", "--config", nodes[0].Config), "wrapped by:  "+fingerprint)
	both, err := os.ReadFile(master)
	w.check(err)
	w.check(os.WriteFile(master, bytes.TrimPrefix(both, oldKey), 0o600))
	w.wantText(w.cli(0, "keys", "add-root", "--config", nodes[0].Config), "root keys:   2")
	w.restart(nodes[1])
	eventually(w, "every node has the second root key", func() bool {
		return bytes.Equal(rootsIn(nodes[0].Dir), rootsIn(nodes[1].Dir)) && bytes.Equal(rootsIn(nodes[1].Dir), rootsIn(nodes[2].Dir))
	})
	for _, node := range nodes {
		eventually(w, "only the new master key opens the keyring of "+node.Name, func() bool {
			return slices.Equal(mastersIn(node.Dir), []string{fingerprint})
		})
	}
	nodes[2].Kill()
	w.restart(nodes[2])
	saved := stop()
	w.expect(len(saved) >= 2, "so few checkpoints")
	for id, data := range saved {
		w.wantFiles(id, map[string][]byte{"disk": data})
	}
	w.cli(0, "fsck")

	w.check(os.WriteFile(master+".old", oldKey, 0o600))
	settings, err := config.Load(nodes[0].Config)
	w.check(err)
	settings.MasterKey = master + ".old"
	stale := filepath.Join(w.TempDir(), "stale.toml")
	w.check(settings.Save(stale))
	w.wantText(w.cli(1, w.salvageArgs(stale, "--to", backup, "--yes")...), "wrong master key")

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register(w.Name(), "first")
	w.wantFiles(old.Id, first)
}

// mastersIn returns the fingerprints of the master keys that open a node's copy of the keyring.
func mastersIn(dir string) (masters []string) {
	text, _ := os.ReadFile(filepath.Join(dir, "keyring.json"))
	var stored struct{ Wrapped []struct{ Master string } }
	_ = json.Unmarshal(text, &stored) // an unreadable copy has none
	for _, wrapped := range stored.Wrapped {
		masters = append(masters, wrapped.Master)
	}
	return masters
}

// rootsIn returns the part of a node's copy of the keyring that lists the root keys.
func rootsIn(dir string) []byte {
	text, _ := os.ReadFile(filepath.Join(dir, "keyring.json"))
	roots, _, _ := bytes.Cut(text, []byte(`"wrapped"`))
	return roots
}

func TestALeakedRootKeySignsNothingOnceItIsRevoked(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	m := w.newMachine()
	old := w.newTenant()
	want := map[string][]byte{"disk": noise(block)}
	snapshot, err := files.Push(w.ctx, old.host, files.PushOptions{Namespace: old.namespace, Files: []files.File{{Name: "disk", Path: w.file(want["disk"])}}})
	w.check(err)
	hold, _ := w.schedule(old, m, saved{Snapshot: snapshot})
	w.wantText(w.cli(2, "api-key", "revoke", "root-1", "--yes"), "add-root")

	before := rootsIn(node.Dir)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	eventually(w, "the node has the second root key", func() bool { return !bytes.Equal(rootsIn(node.Dir), before) })
	fresh := w.newTenant("--read", old.namespace)
	w.cli(0, "api-key", "revoke", "root-1", "--yes")

	_, err = old.host.Pin(w.ctx, snapshot.Id)
	w.wantError(err, api.Unauthenticated)
	_, err = m.WithGrant(w.grant(old, m, snapshot.Id)).Pin(w.ctx, snapshot.Id)
	w.wantError(err, api.GrantLapsed)
	again, err := fresh.host.Pin(w.ctx, snapshot.Id)
	w.check(err)
	for _, h := range []*client.Hold{hold, again} {
		dir := w.TempDir()
		_, err = files.Restore(w.ctx, h, dir, files.RestoreOptions{})
		w.check(err)
		w.wantDir(dir, want)
	}
}

// The bucket's second root key is replaced by another. The operator gives that to two nodes, and forgets the third.
func TestANodeWithOtherRootKeysStoresNoKey(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	nodes := w.cluster.Nodes()
	odd := nodes[0]
	keyring := w.keyringPath()
	first, err := os.ReadFile(keyring)
	w.check(err)
	for _, node := range nodes {
		node.Stop()
	}
	withSecondRoot := func() []byte {
		w.check(os.WriteFile(keyring, first, 0o600))
		w.check(os.RemoveAll(filepath.Join(filepath.Dir(keyring), "roots"))) // The whole bucket has gone back.
		w.cli(0, "keys", "add-root", "--config", odd.Config, "--nodes-stopped")
		text, err := os.ReadFile(keyring)
		w.check(err)
		return text
	}
	other := withSecondRoot()
	withSecondRoot()
	before := rootsIn(odd.Dir)
	for _, node := range nodes {
		w.start(node)
	}
	for _, node := range nodes {
		eventually(w, "the node has the second root key", func() bool { return !bytes.Equal(rootsIn(node.Dir), before) })
	}
	eventually(w, "the third node leads a shard", func() bool { return slices.Contains(w.topology().Leaders, odd.URL) })

	w.check(os.WriteFile(keyring, other, 0o600))
	eventually(w, "every node has seen the conflict", func() bool {
		status, _ := w.command(localtest.Binary(w), "status").CombinedOutput() // it fails if there is a problem
		return bytes.Count(status, []byte("takes no new encrypted layer")) == len(nodes)
	})
	contents := make([][]byte, 20)
	saved := make([]*api.Snapshot, len(contents))
	failures := make([]error, len(contents))
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for i := range contents {
		contents[i] = noise(block)
		disk := []files.File{{Name: "disk", Path: w.file(contents[i])}}
		pushes.Go(func() { saved[i], failures[i] = files.Push(w.ctx, w.host, files.PushOptions{Files: disk}) })
	}
	time.Sleep(2 * time.Second) // a node that took their keys would have done so by now

	for _, node := range nodes[1:] {
		node.Stop()
		w.check(os.Remove(filepath.Join(node.Dir, "keyring.json")))
		w.start(node)
		eventually(w, "every replica is back", func() bool {
			status, _ := w.command(localtest.Binary(w), "status").CombinedOutput()
			return bytes.Count(status, []byte("3 of 3")) == len(nodes)
		})
	}
	eventually(w, "the other nodes lead every shard", func() bool {
		leaders := w.topology().Leaders
		return !slices.Contains(leaders, odd.URL) && !slices.Contains(leaders, "")
	})
	pushes.Wait() // they must succeed although the third node still runs
	odd.Kill()
	for i, data := range contents {
		w.check(failures[i])
		w.wantFiles(saved[i].Id, map[string][]byte{"disk": data})
	}
}

// The keyring goes back while the only node with its second root key is off. Another second root key
// could never be merged with that one, so none is made.
func TestNoRootKeyIsAddedToAKeyringThatHasGoneBack(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	addRoot := []string{"keys", "add-root", "--config", node.Config}
	keyring := w.keyringPath()
	first, err := os.ReadFile(keyring)
	w.check(err)
	before := rootsIn(node.Dir)
	w.cli(0, addRoot...)
	eventually(w, "the node has the second root key", func() bool { return !bytes.Equal(rootsIn(node.Dir), before) })
	node.Stop()
	w.check(os.WriteFile(keyring, first, 0o600))
	w.wantText(w.cli(1, append(addRoot, "--nodes-stopped")...), "root key 2 was added before")

	w.start(node)
	eventually(w, "the node has put its root keys back", func() bool {
		return strings.Contains(w.cli(0, "keys", "status", "--config", node.Config), "root keys:   2")
	})
	w.wantText(w.cli(0, addRoot...), "root keys:   3")
}
