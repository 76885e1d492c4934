package audit

import (
	"bytes"
	crypto "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskBytes   = 768 << 10
	memoryBytes = 256 << 10
	// Checkpoints in one namespace stay until the audit deletes them. The other has a retention rule.
	keptBoxes  = "boxes-kept"
	ruledBoxes = "boxes-ruled"
)

// A sandbox has a volume on one host at a time, and knows what its files must have.
type sandbox struct {
	*fleet
	label     string
	namespace string
	tokenless bool // it opens its volumes with no token, as an earlier SDK does

	host   *machine
	volume string
	disk   []byte
	diff   []byte // memory.diff
	memory []byte // as the volume was opened

	latest string          // its last checkpoint
	kept   map[string]bool // the checkpoints that it has not deleted
	tokens []event         // the volume's last checkpoints
}

func (s *sandbox) digest() string { return digest(s.disk)[:12] + digest(s.diff)[:12] }

// use does something to a file until that succeeds, and records each failure. It makes
// plain system calls, because Go's poller would wait for a dead agent with the whole process.
func (s *sandbox) use(name string, flags int, step func(fd int) error) {
	s.until(func() bool {
		e := s.begin(event{Op: "file error", Holder: s.host.name, Name: s.volume + "/" + name})
		fd, err := syscall.Open(s.host.path(e.Name), flags|syscall.O_CLOEXEC, 0)
		if err == nil {
			err = step(fd)
			_ = syscall.Close(fd) // what has returned is promised to stay
		}
		if err != nil && err != syscall.EINTR {
			e.Err = err.Error()
			s.end(e)
		}
		return err == nil
	})
}

func (s *sandbox) readFile(name string) (content []byte) {
	s.use(name, syscall.O_RDONLY, func(fd int) (err error) {
		content, err = readAll(fd)
		return err
	})
	return content
}

func readAll(fd int) (content []byte, err error) {
	if rand.N(2) == 0 {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) // at worst the kernel answers, and not the agent
	}
	piece := make([]byte, 128<<10)
	for {
		n, err := syscall.Pread(fd, piece, int64(len(content)))
		if n <= 0 {
			return content, err
		}
		content = append(content, piece[:n]...)
	}
}

func (s *sandbox) compare(name string, want []byte) {
	e := s.begin(event{Op: "volume read", Holder: s.host.name, Name: s.volume + "/" + name, Want: digest(want)})
	e.Got = digest(s.readFile(name))
	s.end(e)
}

func (s *sandbox) compareAll() {
	s.compare("disk", s.disk)
	s.compare("memory.diff", s.diff)
	s.compare("memory", s.memory)
}

// change makes one change to the files. A small one is a write within a page, which the kernel cannot split.
func (s *sandbox) change(small bool) {
	name := "disk"
	content := s.disk
	if rand.N(3) == 0 {
		name = "memory.diff"
		content = s.diff
	}
	offset := rand.N(len(content))
	length := 1 + rand.N(min(len(content)-offset, 96<<10))
	kind := rand.N(10)
	if small {
		length = min(length, 4096-offset%4096)
		kind = 9
	}
	part := content[offset : offset+length]
	switch {
	case kind == 0 && name == "disk":
		size := diskBytes/2 + rand.N(diskBytes)
		s.disk = append(s.disk, make([]byte, max(0, size-len(s.disk)))...)[:size]
		s.use(name, syscall.O_WRONLY, func(fd int) error { return syscall.Ftruncate(fd, int64(size)) })
		return
	case kind == 1 && name == "disk":
		clear(part)
		s.use(name, syscall.O_WRONLY, func(fd int) error {
			return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
		})
		return
	case kind == 2:
		clear(part)
	case kind == 3 && name == "memory.diff":
		copy(part, s.memory[offset:]) // which may equal an ancestor, and not the parent
	default:
		_, _ = crypto.Read(part) // it never fails
		copy(part[length/2:], s.canary)
	}
	s.use(name, syscall.O_WRONLY, func(fd int) error {
		for done := 0; done < length; {
			n, err := syscall.Pwrite(fd, part[done:], int64(offset+done))
			if err != nil {
				return err
			}
			done += n
		}
		return nil
	})
}

func (s *sandbox) grant(snapshot string) string {
	terms := fields{"host": s.host.name, "namespace": s.namespace, "labels": fields{"sandbox": s.label}}
	if snapshot != "" {
		terms["snapshot"] = snapshot
	}
	return sign(s.scheduler, terms)
}

// askToOpen is ask for an open. If the reply to one with no token is lost, its repeat may be refused
// because the volume is open. The sandbox then goes on with that volume, which must be whole.
func (s *sandbox) askToOpen(method string, req fields) (reason string, atOnce bool) {
	if s.tokenless {
		delete(req, "token")
	}
	reason, atOnce = s.host.ask(method, req, nil)
	if s.tokenless && reason == "already_exists" && !atOnce {
		return "", false
	}
	return reason, atOnce
}

// open opens a snapshot on a host, or creates a volume if there is none. An open
// that was cut short may have used its grant up, and then the sandbox gets another.
func (s *sandbox) open(host *machine, snapshot string) bool {
	s.host = host
	s.volume = s.label + "-" + token()[24:]
	s.tokens = nil
	method := "OpenVolume"
	req := fields{"name": s.volume, "token": token()}
	if snapshot == "" {
		method = "CreateVolume"
		req["files"] = fields{"disk": diskBytes, "memory": memoryBytes}
	}
	e := s.begin(event{Op: "open", Holder: host.name, Name: s.volume, Snapshot: snapshot})
	for {
		req["grant"] = s.grant(snapshot)
		reason, atOnce := s.askToOpen(method, req)
		if reason == "" || atOnce || s.ctx.Err() != nil {
			e.Err = reason
			return s.end(e).Err == ""
		}
		s.note(event{Op: "grant used up", Name: s.volume, Got: reason})
	}
}

// resume reads all of a volume that has just been opened, and goes on from what it finds.
func (s *sandbox) resume(snapshot string) {
	e := s.begin(event{Op: "volume resume", Holder: s.host.name, Name: s.volume, Snapshot: snapshot})
	s.disk = s.readFile("disk")
	s.memory = s.readFile("memory")
	s.diff = bytes.Clone(s.memory)
	e.Got = s.digest()
	s.end(e)
}

func (s *sandbox) close() {
	s.host.require("CloseVolume", fields{"name": s.volume, "discard": true}, nil)
}

type checkpointed struct {
	Snapshot struct {
		ID, Namespace string
		Labels        map[string]string
		CreatedUnixMs int64 `json:",string"`
	}
}

// checkpoint may go on writing meanwhile. It records every instant that the snapshot may have.
func (s *sandbox) checkpoint(busy bool) {
	e := s.begin(event{Op: "checkpoint", Holder: s.host.name, Name: s.label, Token: token(), List: []string{s.digest()}})
	var reply checkpointed
	answered := make(chan string, 1)
	req := fields{"name": s.volume, "token": e.Token, "last": rand.N(8) == 0}
	go func() {
		reason, _ := s.host.ask("CheckpointVolume", req, &reply)
		answered <- reason
	}()
	for busy && len(answered) == 0 && len(e.List) < 40 {
		s.change(true)
		e.List = append(e.List, s.digest())
	}
	e.Err = <-answered
	e.Snapshot = reply.Snapshot.ID
	e.Amount = reply.Snapshot.CreatedUnixMs
	if s.end(e).Err != "" {
		return
	}
	s.latest = e.Snapshot
	s.kept[e.Snapshot] = true
	s.tokens = append(s.tokens[max(0, len(s.tokens)-10):], e)
	s.note(event{
		Op: "granting", Name: "a checkpoint has the grant's namespace and labels",
		Got: reply.Snapshot.Namespace + " " + reply.Snapshot.Labels["sandbox"], Want: s.namespace + " " + s.label,
	})
}

func (s *sandbox) repeatCheckpoint() {
	if len(s.tokens) == 0 {
		return
	}
	first := pick(s.tokens)
	if !s.kept[first.Snapshot] || s.namespace == ruledBoxes && first.Snapshot != s.latest {
		return
	}
	var reply checkpointed
	e := s.begin(event{Op: "checkpoint again", Name: s.volume, Token: first.Token, Want: first.Snapshot})
	e.Err, _ = s.host.ask("CheckpointVolume", fields{"name": s.volume, "token": first.Token}, &reply)
	e.Got = reply.Snapshot.ID
	s.end(e)
}

// move resumes the sandbox on some host. Its snapshots may all be deleted before a byte is read.
func (s *sandbox) move(to *machine) {
	s.checkpoint(rand.N(2) == 0)
	defer s.keepMemoryOpen()()
	s.close()
	if !s.open(to, s.latest) {
		return
	}
	if rand.N(2) == 0 {
		for id := range s.kept {
			s.forget(id)
		}
		time.Sleep(rand.N(500 * time.Millisecond))
	}
	s.resume(s.latest)
}

// keepMemoryOpen opens the memory file, and returns a step that reads it once its volume is long closed.
func (s *sandbox) keepMemoryOpen() (read func()) {
	e := s.begin(event{Op: "file error", Holder: s.host.name, Name: s.volume + "/memory", Want: digest(s.memory)})
	fd, opening := syscall.Open(s.host.path(e.Name), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	return func() {
		var content []byte
		err := opening
		if err == nil {
			content, err = readAll(fd)
			_ = syscall.Close(fd) // it was only read
		}
		e.Err = message(err)
		if err == nil {
			e.Op = "volume read"
			e.Got = digest(content)
		}
		if err != syscall.EINTR {
			s.end(e)
		}
	}
}

// fork reads a new checkpoint through another volume on the same host, which needs no grant.
func (s *sandbox) fork() {
	s.checkpoint(true)
	twin := *s
	twin.volume = s.label + "-fork-" + token()[24:]
	e := s.begin(event{Op: "call", Name: "OpenVolume", Holder: s.host.name})
	e.Err, _ = s.askToOpen("OpenVolume", fields{"name": twin.volume, "forkOf": s.volume, "token": token()})
	s.end(e)
	twin.resume(s.latest)
	twin.change(false) // which its original must never see
	twin.close()
}

func (s *sandbox) forget(id string) {
	s.remove(id)
	delete(s.kept, id)
}

func (f *fleet) newSandbox(label, namespace string, host *machine) *sandbox {
	s := &sandbox{fleet: f, label: label, namespace: namespace, kept: map[string]bool{}}
	s.disk = make([]byte, diskBytes)
	s.diff = make([]byte, memoryBytes)
	s.memory = make([]byte, memoryBytes)
	s.open(host, "")
	return s
}

// live takes one step of a sandbox's life. One that stays on its host gets a chain that must be merged.
func (s *sandbox) live(stays bool) {
	for range rand.N(5) {
		s.change(false)
	}
	switch n := rand.N(20); {
	case n < 9:
		s.checkpoint(rand.N(2) == 0)
	case n < 12:
		s.compareAll()
	case n < 14:
		s.repeatCheckpoint()
	case n < 15:
		s.fork()
	case n < 16:
		s.host.require("ExtendVolume", fields{"name": s.volume, "grant": s.grant("")}, nil)
	case !stays:
		s.move(pick(s.machines))
	}
	for id := range s.kept {
		if s.namespace == keptBoxes && len(s.kept) > 6 && id != s.latest {
			s.forget(id)
		}
	}
}

// finish closes the volume, and reads what is left of the sandbox on a host that has none of its bytes.
func (s *sandbox) finish(fresh *machine) {
	s.compareAll()
	s.checkpoint(false)
	s.close()
	listed := func() map[string]bool {
		found := map[string]bool{}
		for _, one := range list[snapshot](s.audit, "ListSnapshots", "snapshots", fields{"namespace": s.namespace, "labels": fields{"sandbox": s.label}}) {
			found[one.ID] = true
		}
		return found
	}
	if s.namespace == ruledBoxes {
		s.kept = map[string]bool{s.latest: true}
		s.await("a rule leaves one checkpoint of each sandbox", func() bool { return len(listed()) <= 1 })
	}
	s.note(event{Op: "checkpoints left", Name: s.label, Got: differ(s.kept, listed())})
	for id := range s.kept {
		if s.open(fresh, id) {
			s.resume(id)
			s.close()
		}
	}
}

// loseHost has a host die for good just after a checkpoint, and fences it. A second
// host is fenced while it runs, and must save nothing more until its volume is closed.
func (f *fleet) loseHost(dying, zombie *machine) *sandbox {
	s := f.newSandbox("orphan", keptBoxes, dying)
	for f.stormy() && time.Since(f.began) < f.storms/3 {
		s.live(true)
	}
	holder := dying.status().Holder
	s.checkpoint(true)
	e := f.begin(event{Op: "fault", Name: "lose a host for good"})
	dying.killAgent()
	f.end(e)
	f.fence(holder)
	for round := 0; round == 0 || f.stormy(); round++ {
		if !s.open(zombie, s.latest) {
			return s
		}
		s.resume(s.latest)
		s.change(false)
		s.checkpoint(false)
		s.change(false)
		holder = zombie.status().Holder
		f.fence(holder)
		e := f.begin(event{Op: "zombie", Holder: holder, Want: "holder_fenced"})
		e.Got, _ = zombie.ask("CheckpointVolume", fields{"name": s.volume, "token": token()}, nil)
		f.end(e)
		s.close()
		f.await("a fenced agent registers again", func() bool { return !slices.Contains([]string{"", holder}, zombie.status().Holder) })
	}
	if s.open(zombie, s.latest) {
		s.resume(s.latest)
	}
	return s
}

// rebootHost has a sandbox lose its unsaved writes again and again. Only the agent fences its earlier lives.
func (f *fleet) rebootHost(host *machine) *sandbox {
	s := f.newSandbox("rebooted", keptBoxes, host)
	for round := 0; round == 0 || f.stormy(); round++ {
		for range 10 {
			s.live(true)
		}
		s.checkpoint(false)
		s.change(true)
		host.reboot()
		var reply struct {
			Volumes []struct{ Name, Snapshot, Error string }
		}
		e := f.begin(event{Op: "rebooted", Name: s.volume, Want: fmt.Sprint(s.volume, s.latest, true)})
		f.until(func() bool { return host.status().Holder != "" })
		host.require("ListVolumes", fields{}, &reply)
		for _, v := range reply.Volumes {
			e.Got += fmt.Sprint(v.Name, v.Snapshot, v.Error != "")
		}
		f.end(e)
		s.close()
		if !s.open(host, s.latest) {
			break
		}
		s.resume(s.latest)
		time.Sleep(2 * time.Second)
	}
	return s
}

// startSandboxes starts count sandboxes, and one more whose opens have no token. It returns them, to be
// finished once the users have ended.
func (f *fleet) startSandboxes(count int) (all []*sandbox) {
	for i := range count {
		s := f.newSandbox(fmt.Sprint("box", i), []string{keptBoxes, ruledBoxes}[i%2], f.machines[i/2%len(f.machines)])
		f.repeat(30*time.Millisecond, func() { s.live(i%3 == 0) })
		all = append(all, s)
	}
	s := f.newSandbox("tokenless", keptBoxes, f.machines[0])
	s.tokenless = true
	f.repeat(30*time.Millisecond, func() { s.live(false) })
	return append(all, s)
}
