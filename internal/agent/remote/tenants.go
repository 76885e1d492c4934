package remote

import (
	"context"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
)

// The defaults of Options.
const (
	DefaultTenantVolumes = 1000
	DefaultTenantVMs     = 100
)

// maxCalls is how many calls one API key may have under way. A question can wait for ever, and each takes a connection.
const maxCalls = maxConnections / 2

// tenants keeps each namespace to its share of the host.
type tenants struct {
	volumes, vms share
	awaitReady   func(context.Context) error

	mu    sync.Mutex
	calls map[string]int // by the key's ID
}

func newTenants(s Server) *tenants {
	return &tenants{
		calls: map[string]int{}, awaitReady: s.AwaitReady,
		volumes: share{what: "volumes", flag: "--tenant-volumes", most: s.TenantVolumes, present: s.Volumes, coming: map[string]int{}},
		vms:     share{what: "VMs", flag: "--tenant-vms", most: s.TenantVMs, present: s.VMs, coming: map[string]int{}},
	}
}

// admit counts a call that the caller is allowed to make, until done is called.
func (t *tenants) admit(ctx context.Context, who caller, request any) (done func(), _ error) {
	used, names := t.wantedBy(request)
	if len(names) > 0 {
		if err := t.awaitReady(ctx); err != nil {
			return nil, err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	key := who.Bearer.Credential
	if t.calls[key] >= maxCalls {
		return nil, api.Errorf(api.Overloaded, "the API key %q has %d calls under way on this host; try again", who.Bearer.Name, maxCalls)
	}
	if err := used.check(names); err != nil {
		return nil, err
	}
	if rollback, is := request.(*api.RollBackVolumeRequest); is { // Its volume keeps its place while it is being replaced.
		names = []string{rollback.Name}
	}
	count(t.calls, 1, key)
	count(used.coming, 1, names...)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		count(t.calls, -1, key)
		count(used.coming, -1, names...)
	}, nil
}

// wantedBy returns the volumes that a request may add to a share. They are all of one namespace.
func (t *tenants) wantedBy(request any) (_ *share, names []string) {
	switch req := request.(type) {
	case *api.OpenVolumeRequest:
		names = append(names, req.Name)
	case *api.CreateVolumeRequest:
		names = append(names, req.Name)
	case *api.ForkVolumeRequest:
		for _, child := range req.Children {
			names = append(names, child.Name)
		}
	case *api.StartVmRequest:
		return &t.vms, []string{req.Name}
	}
	return &t.volumes, names
}

func count(counts map[string]int, change int, keys ...string) {
	for _, key := range keys {
		if counts[key] += change; counts[key] == 0 {
			delete(counts, key)
		}
	}
}

// A share limits how many of a namespace's volumes are open, or run a VM. It goes by their names, so a repeat of a call needs no more room.
type share struct {
	what, flag string
	most       int
	present    func(prefix string) []string
	coming     map[string]int // how many calls are under way for each name
}

func (s *share) check(names []string) error {
	if len(names) == 0 {
		return nil
	}
	namespace, _, _ := strings.Cut(names[0], "@")
	taken := map[string]bool{}
	for _, name := range s.present(namespace + "@") {
		taken[name] = true
	}
	for name := range s.coming {
		if strings.HasPrefix(name, namespace+"@") {
			taken[name] = true
		}
	}
	before := len(taken)
	for _, name := range names {
		taken[name] = true
	}
	if len(taken) > max(s.most, before) {
		return api.Errorf(api.QuotaExceeded, "namespace %q has %d %s on this host, whose %s is %d; end some, or use another host",
			namespace, before, s.what, s.flag, s.most)
	}
	return nil
}
