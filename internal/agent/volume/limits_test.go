package volume_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	tidefiles "github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/layer"
)

// publishFile makes a snapshot of one file of zeros, with none of the checks of a push.
func publishFile(t *testing.T, h *host, name string, size int64) *api.Snapshot {
	builder := layer.Builder{NewScratch: func() (layer.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }}
	object, err := builder.Build(t.Context(), layer.Input{Name: name, Size: size, Data: bytes.NewReader(nil), Whole: true})
	must(t, err)
	source, err := client.Split(t.Context(), object.Kind, object, object.Size)
	must(t, err)
	draft, err := h.repository.sdk.Host(h.holder).AddLayersIn(t.Context(), "", "", source)
	must(t, err)
	snapshot, err := draft.Publish(t.Context(), "", nil)
	must(t, errors.Join(err, draft.Release(t.Context())))
	return snapshot
}

// A file that a volume could not keep as it is gets a refusal, and is never saved as something else.
func TestFilesThatAVolumeCannotKeepAreRefused(t *testing.T) {
	t.Parallel()
	const latin1 = "donn\xe9es.img"
	h := newHost(t, startRepository(t, 1, 1))
	for name, size := range map[string]int64{latin1: block, "huge": 9 << 40} {
		_, err := h.Open(h.ctx(), "sandbox", publishFile(t, h, name, size).Id, volume.OpenOptions{})
		if !errors.Is(err, api.InvalidArgument) {
			t.Errorf("opening %q of %d bytes: %v", name, size, err)
		}
	}
	h.awaitClean()

	path := filepath.Join(t.TempDir(), "source")
	must(t, os.WriteFile(path, noise(block), 0o600))
	_, pushing := tidefiles.Push(t.Context(), h.repository.sdk.Host(h.holder), tidefiles.PushOptions{Files: []tidefiles.File{{Name: latin1, Path: path}}})
	_, naming := h.Create(h.ctx(), latin1, nil, volume.OpenOptions{})
	v := open(t, h, "sandbox", publishFile(t, h, "données.img", block))
	_, creating := v.CreateFile(latin1)
	if pushing == nil || naming == nil || creating == nil {
		t.Errorf("a name that is not UTF-8 got the answers %v, %v and %v", pushing, naming, creating)
	}

	// With no witness, nothing else notices a name that is garbled in the record.
	h.kill()
	h.forgetWitness()
	record, err := os.ReadFile(h.pathIn(v, "record"))
	must(t, err)
	must(t, os.WriteFile(h.pathIn(v, "record"), bytes.ReplaceAll(record, []byte("é"), []byte("\ufffd")), 0o600))
	h.start()
	if err := tryCheckpoint(h, h.Volume("sandbox")); err == nil || !strings.Contains(err.Error(), "données.img") {
		t.Errorf("a checkpoint under a garbled name said: %v", err)
	}
}

// A program changes a file in place while a checkpoint replaces or removes it.
func TestAFileThatACheckpointCutsBelowAWriteStaysReadable(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	for name, left := range map[string][]byte{"cut": []byte("short"), "removed": nil} {
		v := create(t, h, name, map[string]int64{"state": 0})
		write(t, v, "state", noise(4*block), 0)
		publish(t, h, v)
		checkpoint, err := v.Freeze()
		must(t, err)
		want := files{"state": resized(left, 4*block)}.written("state", noise(block), block)
		write(t, v, "state", want["state"][block:2*block], block)
		if left == nil {
			must(t, checkpoint.RemoveFile("state"))
		} else {
			must(t, checkpoint.SetFile("state", left))
		}
		expect(t, v, want)
		_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{})
		must(t, err)
		expect(t, v, want)
		write(t, v, "state", []byte("part"), 3*block+1)
		expectSnapshot(t, h.repository, publish(t, h, v), want.written("state", []byte("part"), 3*block+1))
	}
}

// Two checkpoints replace or remove a file while a program changes it. Whatever the volume then shows,
// it must go on showing once they are published or discarded, and after a restart, and its next snapshot must have that.
func TestEndingACheckpointThatHasReplacedAFileChangesNoByte(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	random := rand.New(rand.NewPCG(1, 2))
	size := func() int { return random.IntN(5)*block + random.IntN(2)*random.IntN(block) }
	v := create(t, h, "sandbox", nil)
	for range 40 {
		var checkpoints []*volume.Checkpoint
		for range 2 {
			checkpoint, err := v.Freeze()
			must(t, err)
			checkpoints = append(checkpoints, checkpoint)
			if v.File("state") == nil {
				must(t, errorOf(v.CreateFile("state")))
			}
			write(t, v, "state", noise(1+random.IntN(2*block)), int64(size()))
			if random.IntN(3) == 0 {
				must(t, v.File("state").Truncate(int64(size())))
			}
			if random.IntN(3) == 0 {
				must(t, checkpoint.RemoveFile("state"))
			} else {
				must(t, checkpoint.SetFile("state", noise(size())))
			}
		}
		want, err := readFiles(t.Context(), v)
		must(t, err)
		for _, checkpoint := range checkpoints {
			if random.IntN(2) == 0 {
				must(t, errorOf(checkpoint.Publish(h.ctx(), volume.PublishOptions{})))
			}
			checkpoint.Discard()
			expect(t, v, want)
		}
		if random.IntN(3) == 0 {
			h.restart()
			v = h.Volume("sandbox")
			expect(t, v, want)
		}
		if random.IntN(3) == 0 {
			expectSnapshot(t, r, publish(t, h, v), want)
		}
	}
}

// The host's clock said tomorrow just when a checkpoint made the token of its Publish.
func TestAPublishFromAWrongClockStopsNoLaterCheckpoint(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	want := files{"disk": noise(block)}
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	dieOnceItIsPublished(t, h, v, volume.PublishOptions{})
	h.kill()
	journal, err := kvfile.Open(filepath.Join(h.dir, "state", "holds"))
	must(t, err)
	for key, text := range journal.Entries() {
		var entry map[string]any
		var sent struct{ Publish []byte }
		var request api.PublishRequest
		must(t, errors.Join(json.Unmarshal(text, &entry), json.Unmarshal(text, &sent), proto.Unmarshal(sent.Publish, &request)))
		request.Token = ids.TokenAt(time.Now().Add(24*time.Hour).UnixMilli(), 0, 1).String()
		entry["publish"], err = proto.Marshal(&request)
		must(t, err)
		text, err = json.Marshal(entry)
		must(t, err)
		journal.Set(key, text)
	}
	must(t, errors.Join(journal.Sync(), journal.Close()))
	h.start()
	eventually(t, func() error {
		if held := h.held(); len(held) > 0 {
			return errors.New("the checkpoint from tomorrow is not given up")
		}
		return nil
	})
	expectSnapshot(t, h.repository, publish(t, h, h.Volume("sandbox")), want)
}

// Under a wrong clock, a checkpoint does not get past its first request. That one must not stay in the
// journal until its time comes, or the next process would report that no volume's holds are recovered.
func TestARequestForAHoldFromAWrongClockIsGivenUp(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	saved := publish(t, h, create(t, h, "sandbox", map[string]int64{"disk": block}))
	h.kill()
	path := filepath.Join(h.dir, "state", "holds")
	journal, err := kvfile.Open(path)
	must(t, err)
	token := ids.TokenAt(time.Now().Add(24*time.Hour).UnixMilli(), 0, 1).String()
	var entry map[string]any
	for _, text := range journal.Entries() {
		must(t, json.Unmarshal(text, &entry))
	}
	pin, err := proto.Marshal(&api.PinRequest{Token: token, Holder: h.holder, Target: &api.PinRequest_Snapshot{Snapshot: saved.Id}})
	must(t, err)
	text, err := json.Marshal(map[string]any{"repository": entry["repository"], "journal": entry["journal"], "unwanted": true, "pin": pin})
	must(t, err)
	journal.Set(token, text)
	must(t, errors.Join(journal.Sync(), journal.Close()))
	h.start()
	eventually(t, func() error {
		publish(t, h, h.Volume("sandbox")) // this writes the journal
		if client.JournalHasToken(path, token) {
			return errors.New("the request from tomorrow is not given up")
		}
		return h.Volume("sandbox").Status().Err
	})
}

// Data that was encrypted stays so, even on a host with no encryption whose catalog has lost all its layers.
func TestTheDataOfLostLayersStaysEncrypted(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	want := files{"disk": noise(block)}
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	lost := publish(t, h, v)
	h.kill()
	for hold, err := range r.sdk.Host(h.holder).Holds(t.Context()) {
		must(t, err)
		_, err = r.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
		must(t, err)
	}
	must(t, r.sdk.DeleteSnapshot(t.Context(), lost.Id))
	r.awaitEmpty(t)

	h.options.NoEncryption = true
	h.start()
	saved := publish(t, h, h.Volume("sandbox"))
	hold, err := r.sdk.Host(h.holder).Pin(t.Context(), saved.Id)
	must(t, err)
	if len(hold.EncryptionKey()) == 0 {
		t.Error("the new layer is not encrypted")
	}
	expectSnapshot(t, r, saved, want)
}
