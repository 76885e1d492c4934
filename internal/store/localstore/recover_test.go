package localstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// putLayers stores some objects, each in a frame of its own, and returns their keys and data.
func putLayers(f *files) (keysAndData []string) {
	for i := range 50 {
		key := fmt.Sprint("layers/", i)
		check(put(f, key, "bytes", false))
		keysAndData = append(keysAndData, key, "bytes")
	}
	return keysAndData
}

// A failingMount is the same disk under another mount, on which a replay fails after it has removed
// files.
type failingMount struct{ *model }

func (m failingMount) cache() string { return "another mount" }

// disown is called just after a removal. Without its staging directories, the replay can write no file.
func (m failingMount) disown(*os.File) { _ = os.RemoveAll(m.dir + "/.staging") }

func TestAnInterruptedReplayIsRepeatedUnderTheFirstMount(t *testing.T) {
	d := newModel(t)
	layers := putLayers(d.start())
	if _, err := openFiles(d.dir, "bucket", failingMount{d}); err == nil {
		t.Fatal("the replay was not interrupted")
	}
	f := d.start()
	check(f.checkpointAll())
	want(t, f, "after the next start", layers...)
}

// The last frame of a segment is no different, once its objects have been confirmed.
func TestDamageToTheLastConfirmedFrameIsNoticed(t *testing.T) {
	for name, afterwards := range map[string]func(*files){
		"OfTheLog":   func(*files) {},
		"OfASegment": func(f *files) { f.log.ended(0); putLayers(f) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newModel(t)
			f := d.start()
			check(put(f, "owner", "first", true))
			check(put(f, "owner", "second", true))
			afterwards(f)
			after := d.cut(rand.New(rand.NewPCG(0, 0)))
			damageInLog(after.dir, "second")
			if _, err := openFiles(after.dir, "bucket", after); err == nil || !strings.Contains(err.Error(), "accept-loss") {
				t.Errorf("the store's start gave %v", err)
			}
		})
	}
}

// After a mere kill the files are right, and a replay without the damaged frame would undo it.
func TestDamageInTheLogCostsNothingAfterAKill(t *testing.T) {
	d := newModel(t)
	f := d.start()
	check(put(f, "owner", "first", true))
	check(put(f, "owner", "second", true))
	layers := append(putLayers(f), "owner", "second")
	damageInLog(d.dir, "second")
	want(t, d.start(), "after a kill", layers...)
	want(t, d.cut(rand.New(rand.NewPCG(0, 0))).start(), "after a power cut", layers...)
}

// damageInLog changes a bit of some text in the first segment.
func damageInLog(dir, text string) {
	segment := must(filepath.Glob(dir + "/.log/*.log"))[0]
	data := must(os.ReadFile(segment))
	data[strings.Index(string(data), text)] ^= 1
	check(os.WriteFile(segment, data, 0o600))
}

// The keys of a segment are all in memory, so their number is bounded.
func TestASegmentEndsWhenItHasManyKeys(t *testing.T) {
	f := newModel(t).start()
	var last *commit
	for range segmentKeys {
		last = f.log.append(removed, "key", nil)
	}
	check(last.wait())
	if len(f.log.ended(time.Hour)) == 0 {
		t.Error("the segment takes more keys")
	}
}

// Damage to one frame must not pass for the log's torn end, and so cost all the frames behind it.
func TestDamageInTheLogCostsNoOtherObject(t *testing.T) {
	for name, offset := range map[string]int{"checksum": 0, "length": 5, "kind": frameHeader, "data": 2 * blockSize} {
		t.Run(name, func(t *testing.T) {
			d := newModel(t)
			f := d.start()
			check(put(f, "owner", "first", true))
			check(put(f, "unlucky", strings.Repeat("x", 3*blockSize), false))
			layers := putLayers(f)
			check(put(f, "owner", "second", true))

			after := d.cut(rand.New(rand.NewPCG(0, 0)))
			segment := must(filepath.Glob(after.dir + "/.log/*.log"))[0]
			data := must(os.ReadFile(segment))
			data[2*blockSize+offset] ^= 1 // the first commit has two frames
			check(os.WriteFile(segment, data, 0o600))

			accepted := segment + ".accept-loss"
			for range 2 {
				_, err := openFiles(after.dir, "bucket", after)
				if err == nil || !strings.Contains(err.Error(), accepted) {
					t.Fatalf("the store's start gave %v", err)
				}
			}
			check(os.WriteFile(accepted, nil, 0o600))
			for range 2 {
				want(t, after.start(), "once the loss is accepted", append(layers, "owner", "second")...)
			}
		})
	}
}
