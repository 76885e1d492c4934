package client

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// unsettledOpens has the opens in a journal that nobody waits for, and whose places may yet have to be freed.
type unsettledOpens struct {
	mu        sync.Mutex
	sandboxes map[string]string // by token
}

func (u *unsettledOpens) add(token string, req *api.PinRequest) {
	if !req.Opens() {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sandboxes == nil {
		u.sandboxes = map[string]string{}
	}
	u.sandboxes[token] = cmp.Or(req.GetSandbox(), req.GetNewSandbox().GetName())
}

func (u *unsettledOpens) remove(token string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.sandboxes, token)
}

func (u *unsettledOpens) inherit(entries map[string][]byte) {
	for token, line := range entries {
		var e entry
		req := &api.PinRequest{}
		if json.Unmarshal(line, &e) == nil && proto.Unmarshal(e.Pin, req) == nil { // Recover reports the others
			u.add(token, req)
		}
	}
}

// abandoning counts a request as unsettled until done is called.
func (n *note) abandoning(req any) (done func()) {
	if n == nil {
		return func() {}
	}
	pin, _ := req.(*api.PinRequest)
	n.j.unsettled.add(n.token, pin)
	return func() { n.j.unsettled.remove(n.token) }
}

// IsSettling reports whether the journal has an open of a sandbox that Recover has yet to deal with, or whose caller has given
// up. Another open could find the place taken by that one. It takes an ID, or the name that was given to OpenNewSandbox.
func (j *Journal) IsSettling(sandbox string) bool {
	j.unsettled.mu.Lock()
	defer j.unsettled.mu.Unlock()
	return slices.Contains(slices.Collect(maps.Values(j.unsettled.sandboxes)), sandbox)
}
