package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Notes that nobody can need do not take memory until the next boot, and all others stay.
func TestOnlyAbandonedNotesAreRemoved(t *testing.T) {
	base, err := os.MkdirTemp(DefaultBase(), "tidemark-test-")
	if err != nil {
		testreport.CannotRun(t, "this test needs a tmpfs: ", err)
	}
	defer os.RemoveAll(base)
	disks := t.TempDir()
	open := func(name string) Dir {
		must(t, os.MkdirAll(filepath.Join(disks, name), 0o700))
		d, err := Open(base, filepath.Join(disks, name, "link"), "boot", []string{"1"})
		must(t, err)
		t.Cleanup(d.Close)
		return d
	}
	notes := map[string]Dir{}
	for _, name := range []string{"stopped", "deleted", "emptied", "unmounted", "running"} {
		notes[name] = open(name)
		if name != "running" {
			notes[name].Close()
		}
	}
	for _, name := range []string{"deleted", "emptied", "running"} {
		must(t, os.RemoveAll(filepath.Join(disks, name)))
	}
	open("emptied")
	unmounted := filepath.Join(disks, "unmounted")
	must(t, os.Rename(unmounted, unmounted+"-away"))
	open("unmounted").Close() // an agent starts on the bare mount point
	open("other")
	must(t, os.RemoveAll(unmounted))
	must(t, os.Rename(unmounted+"-away", unmounted))

	yesterday := time.Now().Add(-abandonedFor - time.Minute)
	for _, d := range notes {
		_ = os.Chtimes(filepath.Join(d.path, abandonedMark), yesterday, yesterday) // some have no mark
	}
	open("other")
	for name, d := range notes {
		wanted := name != "deleted" && name != "emptied"
		if d.isPrivate() != wanted {
			t.Errorf("the notes of the directory that is %s exist: %v", name, !wanted)
		}
	}
}
