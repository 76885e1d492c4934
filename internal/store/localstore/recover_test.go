package localstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
			data[blockSize+offset] ^= 1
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
