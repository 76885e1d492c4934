// Package backlog lists the checkpoints of one volume that are captured, and are not durable yet.
//
// Each has a small file, from which the next process goes on. Like the captured bytes, the files are not
// synced, and count only within one boot. See journal/captured-and-durable.md.
package backlog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/shortage"
)

// keptFailures is how many of its failed captures a volume remembers.
const keptFailures = 1024

// A Capture is a frozen generation of a volume's overlay, and the snapshot that is to be made of it.
type Capture struct {
	Token      string         `json:"token"`
	Generation uint64         `json:"generation"`
	Wanted     receipt.Wanted `json:"wanted"`
	// Omit names a file that the snapshot is to leave out.
	Omit string `json:"omit,omitempty"`
	// Bytes is how much of the disk the generation takes.
	Bytes int64 `json:"bytes"`

	// These are set by the Backlog.
	Boot    string   `json:"boot"`
	Failure *Failure `json:"failure,omitempty"`
	ended   chan struct{}
}

// Ended is closed once the capture is durable, or has its Failure.
func (c *Capture) Ended() <-chan struct{} { return c.ended }

// A Failure says why a capture has not become a snapshot. It is final, so it never has a reason that asks for a repeat.
type Failure struct {
	Reason api.Reason `json:"reason,omitempty"`
	Text   string     `json:"text"`
}

func (f *Failure) Error() string { return f.Text }

// Is matches the failure's reason.
func (f *Failure) Is(target error) bool { return f.Reason != "" && target == f.Reason }

// A Backlog is safe for concurrent use.
type Backlog struct {
	dir, boot string
	fault     overlay.Fault

	mu      sync.Mutex
	waiting []*Capture // in the order of their generations
	failed  []*Capture // in the same order
	// unheard is the latest failure, until a caller has been told of it.
	unheard *Capture
}

// New returns an empty Backlog, whose files will be in a directory that need not exist yet.
func New(dir, boot string, fault overlay.Fault) *Backlog {
	return &Backlog{dir: dir, boot: boot, fault: fault}
}

// Load reads what an earlier process has left. The generations up to saved are durable.
//
// It forgets a capture whose file is damaged. That loses no write, since the next checkpoint has them all.
// It fails only if the process is short of something.
func (b *Backlog) Load(saved uint64) error {
	entries, err := os.ReadDir(b.dir)
	if shortage.Caused(err) {
		return err
	}
	if err != nil {
		_ = os.RemoveAll(b.dir) // it may not exist; otherwise a later process must not find what this one ignores
		return nil
	}
	for _, entry := range entries {
		path := filepath.Join(b.dir, entry.Name())
		text, err := os.ReadFile(path)
		if shortage.Caused(err) {
			return err
		}
		c := &Capture{ended: make(chan struct{})}
		isWhole := json.Unmarshal(text, c) == nil && path == b.pathOf(c)
		switch {
		case isWhole && c.Failure != nil:
			close(c.ended)
			b.failed = insert(b.failed, c)
		case isWhole && c.Boot == b.boot && c.Generation > saved:
			b.waiting = insert(b.waiting, c)
		default:
			_ = os.Remove(path) // it is never used, so it only takes space
		}
	}
	if n := len(b.failed); n > 0 && b.failed[n-1].Generation > saved {
		b.unheard = b.failed[n-1]
	}
	return nil
}

func insert(list []*Capture, c *Capture) []*Capture {
	i, _ := slices.BinarySearchFunc(list, c, func(a, b *Capture) int { return cmp.Compare(a.Generation, b.Generation) })
	return slices.Insert(list, i, c)
}

// pathOf has the token in it, because a generation's number can be used again once that is saved or folded.
func (b *Backlog) pathOf(c *Capture) string { return filepath.Join(b.dir, receipt.KeyOf(c.Token)) }

func (b *Backlog) write(c *Capture) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := b.fault("write a capture"); err != nil {
		return err
	}
	if err := os.Mkdir(b.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	path := b.pathOf(c)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Add records a capture, whose generation must not change from now on.
func (b *Backlog) Add(c *Capture) error {
	c.Boot, c.ended = b.boot, make(chan struct{})
	if err := b.write(c); err != nil {
		return fmt.Errorf("recording the capture: %w", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = insert(b.waiting, c)
	return nil
}

// End records a capture's outcome, which is nil if it is durable. It works on a full disk. Until it has
// succeeded, the next process would publish the generation, and so nothing may be folded into that.
func (b *Backlog) End(c *Capture, outcome error) error {
	if err := b.fault("remove a capture"); err != nil {
		return err
	}
	if err := os.Remove(b.pathOf(c)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if outcome != nil {
		c.Failure = failureOf(outcome)
		_ = b.write(c) // otherwise the next process says only that it knows no snapshot of the capture
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = slices.DeleteFunc(b.waiting, func(other *Capture) bool { return other == c })
	if outcome != nil {
		b.failed, b.unheard = append(b.failed, c), c
	}
	if len(b.failed) > keptFailures {
		_ = os.Remove(b.pathOf(b.failed[0])) // it only takes space
		b.failed = b.failed[1:]
	}
	close(c.ended)
	return nil
}

func failureOf(err error) *Failure {
	reason, _ := api.ReasonIn(err)
	if reason.Retryable() {
		reason = ""
	}
	return &Failure{Reason: reason, Text: err.Error()}
}

// Waiting returns the captures that have not ended, oldest first.
func (b *Backlog) Waiting() []*Capture {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.waiting)
}

// Bytes returns how much of the disk those take.
func (b *Backlog) Bytes() (bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.waiting {
		bytes += c.Bytes
	}
	return bytes
}

// Find returns a token's capture if that waits or has failed, and otherwise nil.
func (b *Backlog) Find(token string) *Capture {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, list := range [][]*Capture{b.waiting, b.failed} {
		if i := slices.IndexFunc(list, func(c *Capture) bool { return c.Token == token }); i >= 0 {
			return list[i]
		}
	}
	return nil
}

// Unheard returns the latest capture that has failed, or nil if NoteHeard has been given it.
func (b *Backlog) Unheard() *Capture {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unheard
}

// NoteHeard says that a caller is being told of a capture's failure.
func (b *Backlog) NoteHeard(c *Capture) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unheard == c {
		b.unheard = nil
	}
}
