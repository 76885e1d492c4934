package audit

import (
	"bytes"
	crypto "crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/volume/cache"
)

const block = 4096

// contents are a snapshot's files, by name.
type contents map[string][]byte

// sum is a word for each file. Each snapshot has it as a label, so that even
// one which a killed command left says what it should restore to.
func (c contents) sum() string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(c)) {
		words = append(words, name+":"+digest(c[name])[:16])
	}
	return strings.Join(words, " ")
}

// A lineage is one VM's checkpoints, and what the newest should contain.
type lineage struct {
	*audit
	dir      string
	large    bool // some of its layers go up in parts
	stored   bool // no file is all zeros, which would need no store
	snapshot string
	files    contents
}

func (a *audit) newLineage(large bool) *lineage {
	l := &lineage{audit: a, dir: filepath.Join(a.dir, token()), large: large, files: contents{}}
	a.local(os.Mkdir(l.dir, 0o700))
	return l
}

// local notes a failure of the audit's own files.
func (a *audit) local(err error) {
	if err != nil {
		a.note(event{Op: "call", Name: "the local disk", Err: err.Error()})
	}
}

// change resizes a file, and writes noise and zeros to it. It returns the new
// bytes, and the argument with which to push them.
func (l *lineage) change(name string, size int, diff bool) ([]byte, string) {
	data := make([]byte, size)
	copy(data, l.files[name])
	path := filepath.Join(l.dir, name)
	file, err := os.Create(path)
	l.local(err)
	defer file.Close()
	for left := rand.N(6); left >= 0; left-- {
		from := rand.N(size) / block * block
		some := data[from:min(size, from+block*(1+rand.N(100)))]
		clear(some)
		if l.stored && left == 0 || rand.N(3) > 0 {
			crypto.Read(some)
		}
		_, err = file.WriteAt(some, int64(from))
		l.local(err)
	}
	if diff {
		l.local(file.Truncate(int64(size)))
		return data, "--diff=" + name + "=" + path
	}
	if size > 8<<20 {
		crypto.Read(data)
	}
	_, err = file.WriteAt(data, 0)
	l.local(err)
	return data, name + "=" + path
}

// push makes the next checkpoint, unless a signal ends it first.
func (l *lineage) push(signal os.Signal) {
	next := maps.Clone(l.files)
	args := []string{"push", "--namespace=files", "--part-size=8388608"}
	if l.snapshot != "" {
		args = append(args, "--parent="+l.snapshot)
	}
	add := func(name string, size int, diff bool) {
		data, arg := l.change(name, size, diff)
		next[name] = data
		args = append(args, arg)
	}
	add("memory", block*(200+rand.N(100)), l.snapshot != "")
	if l.snapshot == "" || rand.N(2) == 0 {
		add("state", 1+rand.N(100*block), false)
	}
	e := event{Op: "push", Name: "in one piece"}
	if l.large && (l.snapshot == "" || rand.N(2) == 0) {
		add("disk", 9<<20+rand.N(16<<20), false)
		e.Name = "in parts"
	}
	e = l.begin(e)
	e.Snapshot, e.Err = l.command(signal, append(args, "--label=sum="+next.sum())...)
	if l.end(e).Err == "" {
		l.snapshot = e.Snapshot
		l.files = next
	}
}

func (a *audit) restore(signal os.Signal, snapshot, sum string) {
	dir := filepath.Join(a.dir, token())
	defer os.RemoveAll(dir)
	e := a.begin(event{Op: "restore", Snapshot: snapshot, Want: sum})
	found := contents{}
	_, e.Err = a.command(signal, "restore", snapshot, dir)
	paths, err := filepath.Glob(filepath.Join(dir, "[^.]*"))
	a.local(err)
	for _, path := range paths {
		found[filepath.Base(path)], err = os.ReadFile(path)
		a.local(err)
	}
	e.Got = found.sum()
	a.end(e)
}

// squash squashes the newest checkpoint, while it is restored by its name.
func (l *lineage) squash(signal os.Signal) {
	// A killed squash may move its name later, so each has a name of its own.
	name := "squashed/" + token() + ":latest"
	restored := make(chan struct{})
	l.must("SetName", fields{"token": l.begun(""), "name": name, "snapshot": l.snapshot}, nil)
	go func() {
		defer close(restored)
		time.Sleep(rand.N(100 * time.Millisecond))
		l.restore(nil, name, l.files.sum())
	}()
	e := l.begin(event{Op: "squash", Snapshot: l.snapshot})
	out, failure := l.command(signal, "squash", name)
	<-restored
	var now struct{ Snapshot string }
	l.must("GetName", fields{"name": name}, &now)
	e.Err = failure
	e.Want = out + " snapshot_deleted"
	e.Got = now.Snapshot + " " + l.call("GetSnapshot", fields{"snapshot": l.snapshot}, nil)
	l.snapshot = now.Snapshot
	if l.end(e).Err != "" {
		l.restore(nil, name, l.files.sum())
		l.snapshot = ""
		l.files = contents{}
		return
	}
	l.must("SetName", fields{"token": l.begun(""), "name": name}, nil)
}

// A vm reads a snapshot lazily.
type vm struct {
	*audit
	holder string
	hold   *client.Hold
	cache  *cache.Cache
	disks  *cache.Chain
	files  contents
}

func (l *lineage) open(holder string, cacheBytes int64) *vm {
	v := &vm{audit: l.audit, holder: holder, files: l.files}
	e := l.begin(event{Op: "call", Name: "cache.OpenChain"})
	var err error
	v.cache, _ = cache.Open("", cache.Options{MemoryBytes: cacheBytes}) // without a directory it cannot fail
	v.hold, err = l.sdk.Host(holder).Pin(l.ctx, l.snapshot)
	if err == nil {
		v.disks, err = v.cache.OpenChain(l.ctx, v.hold)
	}
	e.Err = message(err)
	if l.end(e).Err != "" {
		return nil
	}
	return v
}

func (v *vm) read() (ok bool) {
	name := pick(slices.Collect(maps.Keys(v.files)))
	from := rand.N(len(v.files[name]))
	want := v.files[name][from:min(len(v.files[name]), from+1+rand.N(600<<10))]
	e := v.begin(event{Op: "lazy", Holder: v.holder, Name: name, Want: digest(want)})
	got := bytes.Repeat([]byte{1}, len(want))
	err := v.disks.ReadAt(v.ctx, name, got, int64(from))
	e.Got, e.Err = digest(got), message(err)
	if errors.Is(err, client.ErrReleased) {
		e.Err = "released"
	}
	return v.end(e).Err == ""
}

func (v *vm) close() {
	v.cache.Close()
	v.note(event{Op: "call", Name: "Hold.Release", Err: message(v.hold.Release(v.ctx))})
}

// sometimes returns a signal for one command in four.
func sometimes() os.Signal {
	return []os.Signal{syscall.SIGKILL, syscall.SIGINT, 7: nil}[rand.N(8)]
}

// checkpoint pushes, restores and squashes. Meanwhile a VM reads the snapshot
// before, which is deleted.
func (a *audit) checkpoint(large bool) {
	holder := a.register(fmt.Sprint("checkpoints-", token()), "1")
	l := a.newLineage(large)
	a.repeat(0, func() {
		if l.snapshot == "" {
			l.push(nil)
		}
		before, vm := l.snapshot, l.open(holder, 256<<10)
		if vm == nil {
			return
		}
		defer vm.close()
		l.push(sometimes())
		if l.snapshot != before {
			a.remove(before)
		}
		a.restore(sometimes(), l.snapshot, l.files.sum())
		if rand.N(3) == 0 {
			l.squash(sometimes())
		}
		for range 10 {
			vm.read()
		}
	})
}

// deepen pushes without end, so that push has to squash by itself.
func (a *audit) deepen() {
	l := a.newLineage(false)
	a.repeat(0, func() {
		for range 5 {
			before := l.snapshot
			l.push(nil)
			if before != "" {
				a.remove(before)
			}
			var now struct{ Chain []withID }
			a.must("GetSnapshot", fields{"snapshot": l.snapshot}, &now)
			if len(now.Chain) == 60 {
				a.note(event{Op: "full chain"})
			}
		}
		a.restore(nil, l.snapshot, l.files.sum())
	})
}
