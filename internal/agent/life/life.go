// Package life manages the agent's identity in the catalog. A life is one boot of one machine, and
// has one holder. The package sends that holder's heartbeats, and fences the holders of the
// machine's earlier boots once it is sure that they have ended.
package life

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// callTimeout is how long a call may take before the agent reports a problem.
	callTimeout   = 5 * time.Second
	retryInterval = time.Second
	// longestInterval is the most time between heartbeats, whatever the catalog allows. They carry the
	// agent's problems, and tell it that a salvage has ended its holder's ID.
	longestInterval = 30 * time.Second
)

// ErrWrongRepository ends a life whose agent was started with the nodes of another repository.
var ErrWrongRepository = errors.New("this agent has been given the nodes of another repository")

// Options describe a machine.
type Options struct {
	// Path is the file in which the lives are recorded.
	Path   string
	Client *client.Client
	// Host is the name under which a new life is registered.
	Host   string
	Health *health.Registry
	// Problems returns the kinds of the agent's current problems, which are sent with each
	// heartbeat. It must not block.
	Problems func() []string
	Log      *slog.Logger
}

// An identity is what is recorded about one life.
type identity struct {
	Host    string  `json:"host"`
	Boot    string  `json:"boot"`
	Holder  string  `json:"holder"`
	Machine machine `json:"machine"`
	// Repository is where the life registered, and Name is the boot ID that it registered under.
	Repository string `json:"repository"`
	Name       string `json:"name"`
	// Directory is the dirs.Identity of the state directory. It is empty if an earlier version began the life.
	Directory string `json:"directory,omitempty"`
	// LastBeat is set for an earlier life. It is where the directory's beatCounter stood when the next life began.
	LastBeat uint64 `json:"last_beat,omitempty"`
}

type record struct {
	Current *identity `json:"current,omitempty"`
	// Earlier lists the earlier lives that may still have holds.
	Earlier []identity `json:"earlier,omitempty"`
}

// A Life is the agent's identity for the current boot. It is safe for concurrent use.
type Life struct {
	o         Options
	renewed   chan struct{}
	directory string // the dirs.Identity of the state directory
	beats     *beatCounter

	mu       sync.Mutex
	current  identity
	record   record
	interval time.Duration // between heartbeats; 0 until the catalog has said
	ended    error
}

// Begin returns this boot's life. If the life is already recorded in the file, Begin makes no
// request, so an agent can restart while the catalog is unreachable. Otherwise it waits for the
// catalog.
func Begin(ctx context.Context, o Options) (*Life, error) {
	boot := kvfile.BootID()
	if boot == "" {
		return nil, errors.New("the agent needs /proc/sys/kernel/random/boot_id to tell a restart from a reboot")
	}
	directory, err := dirs.Identity(filepath.Dir(o.Path))
	if err != nil {
		return nil, err
	}
	beats, err := openBeatCounter(filepath.Dir(o.Path))
	if err != nil {
		return nil, err
	}
	l := &Life{o: o, renewed: make(chan struct{}, 1), directory: directory, beats: beats}
	l.load()
	if l.record.Current != nil && l.record.Current.Boot == boot {
		l.current = *l.record.Current
		return l, nil
	}
	registered, err := l.awaitHolder(ctx, boot)
	if err != nil {
		return nil, err
	}
	if l.record.Current != nil {
		l.record.Current.LastBeat = l.beats.saved.Load() // Registering counts no beat.
		l.record.Earlier = append(l.record.Earlier, *l.record.Current)
	}
	l.current = registered
	l.record.Current = &l.current
	return l, l.save()
}

// load reads the file of lives, and ignores it if it is damaged. That is safe because registering
// again within one boot gives the same holder. The earlier lives are then left for an operator to
// fence.
func (l *Life) load() {
	text, err := os.ReadFile(l.o.Path)
	if err == nil {
		err = json.Unmarshal(text, &l.record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.record = record{}
		l.o.Log.Error("cannot read the record of this host's lives, so no earlier one will be fenced", "path", l.o.Path, "error", err)
	}
}

func (l *Life) save() error {
	text, err := json.Marshal(l.record)
	if err != nil {
		return err
	}
	return dirs.WriteFile(l.o.Path, text)
}

func (l *Life) awaitHolder(ctx context.Context, boot string) (identity, error) {
	var timeout backoff.Timeout
	for {
		try, cancel := timeout.Try(ctx, callTimeout)
		registered, err := l.register(try, boot)
		cancel()
		l.reportContact(err)
		if err == nil {
			return registered, nil
		}
		l.o.Log.Warn("cannot register this host yet", "error", err)
		if !clock.Sleep(ctx, retryInterval) {
			return identity{}, ctx.Err()
		}
	}
}

// register registers a holder and sends its first heartbeat, so that the catalog will notice if it
// goes silent. If this boot's holder has been fenced, it registers a new one, with a number added
// to the boot ID.
func (l *Life) register(ctx context.Context, boot string) (identity, error) {
	topology, err := l.o.Client.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return identity{}, err
	}
	for number := 1; ; number++ {
		name := ids.Life{Boot: boot, Number: number}.String()
		host, err := l.o.Client.Register(ctx, l.o.Host, name)
		if err == nil {
			err = l.heartbeat(ctx, host.ID(), 0)
		}
		if err == nil {
			return identity{
				Host: l.o.Host, Boot: boot, Holder: host.ID(), Machine: thisMachine(),
				Repository: topology.Repository, Name: name, Directory: l.directory,
			}, nil
		}
		if !errors.Is(err, api.HolderFenced) {
			return identity{}, err
		}
	}
}

// renew registers the same life again after a salvage, which invalidates every holder's ID.
// The new ID has the holds that were salvaged, and is fenced if the old one was.
func (l *Life) renew(ctx context.Context, old identity) error {
	topology, err := l.o.Client.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return err
	}
	// If the nodes' addresses were changed by mistake, the volumes' data must not be saved in the
	// wrong repository.
	if topology.Repository != old.Repository {
		return fmt.Errorf("%w: %w: it belongs to %s, and they to %s", api.NotFound, ErrWrongRepository, old.Repository, topology.Repository)
	}
	host, err := l.o.Client.Register(ctx, old.Host, old.Name)
	if err != nil {
		return err
	}
	err = l.heartbeat(ctx, host.ID(), l.beats.saved.Load())
	if errors.Is(err, api.NotFound) {
		return api.Errorf(api.Unavailable, "the catalog has lost this host's new holder too, so it must register once more")
	}
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current.Holder != old.Holder || l.ended != nil {
		return nil // another call has been quicker
	}
	l.o.Log.Warn("the catalog has been restored, so this host has registered again", "holder", host.ID(), "was", old.Holder)
	l.current.Holder = host.ID()
	l.record.Current = &l.current
	if err := l.save(); err != nil {
		l.o.Log.Warn("cannot record the new holder, so the next server will register again", "error", err)
	}
	select {
	case l.renewed <- struct{}{}:
	default:
	}
	return nil
}

// Renewed returns a channel that gets a value after Host has changed.
func (l *Life) Renewed() <-chan struct{} { return l.renewed }

func (l *Life) identity() identity {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

// Host returns the life's holder.
func (l *Life) Host() *client.Host { return l.o.Client.Host(l.identity().Holder) }

// Ended returns the catalog's error if the holder has been fenced or belongs to another repository,
// and otherwise nil.
func (l *Life) Ended() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended
}

// Forget makes the next Begin register a new life. Call it after this life has ended.
func (l *Life) Forget() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Current = nil
	return l.save()
}
