package auth

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

const (
	// Denials are written out in batches, with one entry for each caller and kind of call.
	flushDenialsEvery = 10 * time.Second
	// These bound a batch, so that nobody can fill the disk, or quickly push others out of the record.
	maxDenialsPerCaller = 8
	maxDeniedCallers    = 1024
	maxDeniedStrangers  = 8
	// The record is two files. When the newer is this large, it replaces the older.
	maxDenialsFile = 32 << 20
)

// denials is a node's record of the calls that it has denied. It is not in the catalog,
// where a denied caller could make the cluster commit, and a salvage would lose it.
type denials struct {
	newer, older string // paths
	log          *slog.Logger

	files sync.Mutex // taken before mu

	mu        sync.Mutex
	batch     map[string][]*api.Denial // by the caller's credential or address
	strangers int                      // how many of those have no credential
}

func newDenials(dir string, log *slog.Logger) *denials {
	return &denials{
		newer: filepath.Join(dir, "denials.jsonl"), older: filepath.Join(dir, "denials.1.jsonl"),
		log: log, batch: map[string][]*api.Denial{},
	}
}

func (d *denials) add(v visit, why error) {
	who := &api.Actor{}
	if v.who != nil {
		who.Credential = v.who.ID
		who.Name = v.who.Name
	} else {
		who.Name, _, _ = net.SplitHostPort(v.address) // if this fails, all strangers count as one
	}
	call := excerpt(v.call, 64)
	if isPublicCall(v.call) {
		call = excerpt(path.Base(v.call), 64)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	caller := cmp.Or(who.Credential, who.Name)
	if d.batch[caller] == nil {
		if len(d.batch) >= maxDeniedCallers || v.who == nil && d.strangers >= maxDeniedStrangers {
			caller = "others"
			who = &api.Actor{Name: caller}
		} else if v.who == nil {
			d.strangers++
		}
	}
	entries := d.batch[caller]
	hasCall := func(e *api.Denial) bool { return e.Call == call }
	if len(entries) >= maxDenialsPerCaller && !slices.ContainsFunc(entries, hasCall) {
		call = "other calls"
	}
	if i := slices.IndexFunc(entries, hasCall); i >= 0 {
		entries[i].Count++
		return
	}
	message := why.Error()
	if stated, ok := errors.AsType[*connect.Error](why); ok {
		message = stated.Message()
	}
	d.batch[caller] = append(entries, &api.Denial{UnixMs: time.Now().UnixMilli(), Who: who, Call: call, Why: excerpt(message, 256), Count: 1})
}

func excerpt(text string, most int) string {
	return strings.ToValidUTF8(text[:min(len(text), most)], "?")
}

// pending returns a copy of the batch, oldest first. With take, it starts a new batch.
func (d *denials) pending(take bool) []*api.Denial {
	d.mu.Lock()
	defer d.mu.Unlock()
	var entries []*api.Denial
	for ofCaller := range maps.Values(d.batch) {
		for _, e := range ofCaller {
			entries = append(entries, proto.CloneOf(e))
		}
	}
	if take {
		clear(d.batch)
		d.strangers = 0
	}
	slices.SortFunc(entries, func(a, b *api.Denial) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	return entries
}

// flush writes the batch to the file, and each caller's first entry to the log.
func (d *denials) flush(context.Context) (time.Duration, error) {
	d.files.Lock()
	defer d.files.Unlock()
	var lines []byte
	logged := map[string]bool{}
	for _, e := range d.pending(true) {
		if caller := e.Who.Credential + e.Who.Name; !logged[caller] {
			logged[caller] = true
			d.log.Warn("denied a caller; `tidemark audit` has all its calls", "credential", e.Who.Credential, "name", e.Who.Name, "call", e.Call, "why", e.Why)
		}
		lines, _ = protojson.MarshalOptions{}.MarshalAppend(append(lines, '\n'), e) // its strings are valid
	}
	if len(lines) == 0 {
		return flushDenialsEvery, nil
	}
	if info, err := os.Stat(d.newer); err == nil && info.Size() > maxDenialsFile {
		if err := os.Rename(d.newer, d.older); err != nil {
			return flushDenialsEvery, err
		}
	}
	file, err := os.OpenFile(d.newer, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return flushDenialsEvery, err
	}
	_, err = file.Write(lines)
	return flushDenialsEvery, errors.Join(err, file.Close())
}

// since returns the entries from a given time on, oldest first. After limit entries it stops at the
// next change of millisecond, so that the caller can resume without a gap.
func (d *denials) since(unixMs int64, limit int) ([]*api.Denial, error) {
	d.files.Lock()
	defer d.files.Unlock()
	var found []*api.Denial
	keep := func(e *api.Denial) {
		if e.UnixMs >= unixMs && (len(found) < limit || e.UnixMs == found[len(found)-1].UnixMs) {
			found = append(found, e)
		}
	}
	for _, name := range []string{d.older, d.newer} {
		if err := readDenials(name, keep); err != nil {
			return nil, fmt.Errorf("reading %s: %w", name, err)
		}
	}
	for _, e := range d.pending(false) {
		keep(e)
	}
	return found, nil
}

// readDenials calls each for every entry in a file. It skips a line that a crash or a full disk has
// cut short.
func readDenials(name string, each func(*api.Denial)) error {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		e := &api.Denial{}
		err := protojson.Unmarshal(lines.Bytes(), e)
		if err == nil {
			each(e)
		}
	}
	return lines.Err()
}

// ListDenials implements api.AccessServiceHandler.
func (g *Guard) ListDenials(_ context.Context, req *api.ListDenialsRequest) (*api.ListDenialsResponse, error) {
	const pageSize = 10_000
	found, err := g.denials.since(req.SinceUnixMs, pageSize)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &api.ListDenialsResponse{Denials: found}, nil
}
