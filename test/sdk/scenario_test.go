package sdk

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/local"
)

const (
	sandboxes        = 6
	turnsEach        = 8
	diskBytes        = 1 << 20
	hostileLabelText = "naïve \"雪\" \\ 🌊 </script>"
)

// A scenario is the life of one tenant, who uses one SDK through the proxies.
type scenario struct {
	*testing.T
	*fleet
	proxies       *proxies
	namespace     string
	keyID         string
	admin, tenant driver
}

func (f *fleet) newScenario(t *testing.T, l language, namespace string) *scenario {
	s := &scenario{T: t, fleet: f, namespace: namespace, proxies: startProxies(t, f.cluster, f.agent.Socket())}
	s.admin = l.start(t, f.asAdmin())
	key := s.admin.must(t, command{Op: "create_api_key", Name: namespace, Namespace: namespace})
	s.keyID = key.Items[0]
	s.tenant = l.start(t, settings{nodes: s.proxies.nodes, apiKey: key.Text, authority: f.authority(), agent: s.proxies.agent})
	return s
}

// play is the scenario that all SDKs share.
func (s *scenario) play() {
	template := s.create("template")
	first, err := s.checkpointThroughLostReply(template)
	check(s, err)
	check(s, s.nameThroughLostReply(first))

	dead := s.runSandboxesWhileANodeDies(template, first)
	s.resume()
	s.outliveTheAgentsServer(template)
	check(s, dead.Start())

	s.meetQuota(first)
	s.applyRetention()
	s.expireAndDelete(template, first)
	s.stayInOwnNamespace()
	check(s, dead.Ready(s.Context()))
}

func (s *scenario) do(c command) result {
	s.Helper()
	return s.tenant.must(s, c)
}

// name returns a name in the tenant's namespace.
func (s *scenario) name(text string) string { return s.namespace + "/" + text + ":latest" }

func (s *scenario) grant(snapshot string, labels map[string]string) string {
	s.Helper()
	return s.do(command{Op: "sign_grant", Name: hostName, Snapshot: snapshot, Namespace: s.namespace, Labels: labels, HostLabels: []string{"sandbox"}}).Text
}

type volume struct {
	name, path string
}

func (v volume) write(text string) error {
	file, err := os.OpenFile(filepath.Join(v.path, "disk"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text + "\n")
	return errors.Join(err, file.Close())
}

func (s *scenario) wantDisk(v volume, want string) {
	s.Helper()
	disk := read(s, filepath.Join(v.path, "disk"))
	got, _, _ := strings.Cut(disk, "\n")
	if got != want || len(disk) != diskBytes {
		s.Fatalf("the disk of %s has %d bytes and starts with %.50q, want %q", v.name, len(disk), got, want)
	}
}

func (s *scenario) create(name string) volume {
	name = s.namespace + "-" + name
	grant := s.grant("", map[string]string{"note": hostileLabelText})
	return volume{name, s.do(command{Op: "create_volume", Name: name, Number: diskBytes, Grant: grant}).Text}
}

func (s *scenario) snapshotsOf(sandbox string) []string {
	return s.do(command{Op: "list_snapshots", Namespace: s.namespace, Labels: map[string]string{"sandbox": sandbox}}).Items
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func (s *scenario) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("waited in vain until %s", what)
		}
	}
}

// Under a new token, the retry would make a second snapshot.
func (s *scenario) checkpointThroughLostReply(v volume) (id string, err error) {
	check(s, v.write("template"))
	lost := s.proxies.loseNext("CheckpointVolume")
	snapshot := s.do(command{Op: "checkpoint", Volume: v.name, Labels: map[string]string{"sandbox": "template"}})
	if !lost() || !maps.Equal(snapshot.Labels, map[string]string{"sandbox": "template", "note": hostileLabelText}) {
		s.Fatalf("a reply was lost: %v; the snapshot is %+v", lost(), snapshot)
	}
	if made := s.snapshotsOf("template"); !slices.Equal(made, []string{snapshot.Text}) {
		return snapshot.Text, fmt.Errorf("one checkpoint made %d snapshots: %v", len(made), made)
	}
	return snapshot.Text, nil
}

// Under a new token, the retry would find that the name is no longer new.
func (s *scenario) nameThroughLostReply(snapshot string) error {
	lost := s.proxies.loseNext("SetName")
	_, err := s.tenant.try(command{Op: "set_name", Name: s.name("template"), Snapshot: snapshot, Expected: new("")})
	if !lost() {
		s.Fatal("no reply was lost: ", err)
	}
	return err
}

// runSandboxesWhileANodeDies loses every third reply. A third of the way through, it
// kills the node that has just moved a name, before the SDK has heard of that.
func (s *scenario) runSandboxesWhileANodeDies(template volume, snapshot string) (dead *local.Process) {
	var mu sync.Mutex
	var replies, namesMoved atomic.Int64
	s.proxies.inject(func(node *local.Process, method string) bool {
		if method == "SetName" && namesMoved.Add(1) == sandboxes*turnsEach/3 {
			mu.Lock()
			defer mu.Unlock()
			dead = node
			node.Kill()
			return true
		}
		return replies.Add(1)%3 == 0
	})
	var group errgroup.Group
	made := make([][]string, sandboxes)
	for i := range sandboxes {
		group.Go(func() (err error) {
			made[i], err = s.runSandbox(fmt.Sprint("sandbox", i), template, snapshot)
			return err
		})
	}
	check(s, group.Wait())
	for i, want := range made {
		if got := s.snapshotsOf(fmt.Sprint("sandbox", i)); !sameSet(got, want) {
			s.Fatalf("sandbox %d was told of the snapshots %v, and has %v", i, want, got)
		}
	}
	s.wantDisk(template, "template")
	s.proxies.heal()
	mu.Lock()
	defer mu.Unlock()
	return dead
}

// runSandbox forks the template. In each turn it writes, checkpoints and moves its name.
func (s *scenario) runSandbox(sandbox string, template volume, from string) (snapshots []string, err error) {
	name := s.namespace + "-" + sandbox
	forked, err := s.tenant.try(command{Op: "fork", Volume: template.name, Name: name, Snapshot: from})
	if err != nil {
		return nil, err
	}
	previous := ""
	for turn := range turnsEach {
		if err := (volume{name, forked.Text}).write(fmt.Sprint(sandbox, " turn ", turn)); err != nil {
			return nil, err
		}
		snapshot, err := s.tenant.try(command{Op: "checkpoint", Volume: name, Labels: map[string]string{"sandbox": sandbox}})
		if err != nil {
			return nil, err
		}
		moved, err := s.tenant.try(command{Op: "set_name", Name: s.name(sandbox), Snapshot: snapshot.Text, Expected: &previous})
		if err != nil {
			return nil, err
		}
		if moved.Text != previous {
			return nil, fmt.Errorf("%s moved from %q, and was said to move from %q", sandbox, previous, moved.Text)
		}
		previous = snapshot.Text
		snapshots = append(snapshots, snapshot.Text)
	}
	_, err = s.tenant.try(command{Op: "close", Volume: name})
	return snapshots, err
}

// resume opens each sandbox by its name, under a new grant.
func (s *scenario) resume() {
	for i := range sandboxes {
		sandbox := fmt.Sprint("sandbox", i)
		name := s.namespace + "-resumed"
		opened := s.do(command{Op: "open_volume", Name: name, Grant: s.grant(s.name(sandbox), nil)})
		s.wantDisk(volume{name, opened.Text}, fmt.Sprint(sandbox, " turn ", turnsEach-1))
		s.do(command{Op: "close", Volume: name})
	}
	latest := s.do(command{Op: "get_snapshot", Snapshot: s.name("sandbox0")})
	s.tenant.mustFail(s, "not_granted", command{Op: "open_volume", Name: s.namespace + "-stolen", Snapshot: latest.Text})
}

func (s *scenario) outliveTheAgentsServer(v volume) {
	check(s, syscall.Kill(int(s.agent.Status().ServerPid), syscall.SIGKILL))
	s.do(command{Op: "extend", Volume: v.name, Grant: s.grant("", map[string]string{"note": "extended"})})
	if !slices.Contains(s.do(command{Op: "list_volumes"}).Items, v.name) {
		s.Fatal("the volume is not listed")
	}
}

func (s *scenario) meetQuota(snapshot string) {
	const names = sandboxes + 1
	if listed := s.do(command{Op: "list_names", Name: s.namespace + "/"}).Items; len(listed) != names {
		s.Fatalf("the names are %v", listed)
	}
	s.admin.must(s, command{Op: "limit_names", Namespace: s.namespace, Number: names})
	s.tenant.mustFail(s, "permission_denied", command{Op: "limit_names", Namespace: s.namespace, Number: -1})
	s.tenant.mustFail(s, "quota_exceeded", command{Op: "set_name", Name: s.name("extra"), Snapshot: snapshot})
	s.eventually("the usage has every snapshot", func() bool {
		usage := s.do(command{Op: "usage", Namespace: s.namespace}).Numbers
		return usage["snapshots"] == sandboxes*turnsEach+1 && usage["bytes"] > 0 && usage["limit"] == names
	})
}

func (s *scenario) applyRetention() {
	rule := command{Op: "plan_retention", Namespace: s.namespace, Labels: map[string]string{"sandbox": "sandbox0"}, Number: 2}
	all := s.snapshotsOf("sandbox0")
	doomed := s.do(rule).Items
	if len(doomed) != turnsEach-2 || len(s.snapshotsOf("sandbox0")) != turnsEach {
		s.Fatalf("the plan is to delete %v of %v", doomed, all)
	}
	rule.Op = "prune_dry_run"
	if due := s.do(rule).Items; !sameSet(due, doomed) || len(s.snapshotsOf("sandbox0")) != turnsEach {
		s.Fatalf("prune would delete %v of %v", due, all)
	}
	oldest := s.do(command{Op: "prune", Namespace: s.namespace, Labels: rule.Labels, Number: turnsEach - 1}).Items
	if len(oldest) != 1 || !sameSet(append(s.snapshotsOf("sandbox0"), oldest...), all) {
		s.Fatalf("prune says that it has deleted %v of %v", oldest, all)
	}
	rule.Op = "set_retention"
	s.do(rule)
	s.eventually("the rule has done what the plan said", func() bool { return sameSet(append(s.snapshotsOf("sandbox0"), doomed...), all) })
}

func (s *scenario) expireAndDelete(v volume, named string) {
	check(s, v.write("temporary"))
	inAnHour := time.Now().Add(time.Hour).UnixMilli()
	temporary := s.do(command{Op: "checkpoint", Volume: v.name, Number: time.Hour.Milliseconds()})
	if expires := temporary.Numbers["expires"]; expires < inAnHour || expires > inAnHour+timeout.Milliseconds() || temporary.Labels["note"] != "extended" {
		s.Fatalf("under the new grant and with an hour to live, the snapshot is %+v", temporary)
	}
	if kept := s.do(command{Op: "set_expiry", Snapshot: temporary.Text}); kept.Numbers["expires"] != 0 {
		s.Fatalf("without its expiry, the snapshot is %+v", kept)
	}
	s.do(command{Op: "close", Volume: v.name})

	s.tenant.mustFail(s, "snapshot_named", command{Op: "delete_snapshot", Snapshot: named})
	if removed := s.do(command{Op: "remove_name", Name: s.name("template")}); removed.Text != named {
		s.Fatalf("the name pointed to %q, want %s", removed.Text, named)
	}
	s.proxies.loseNext("DeleteSnapshot")
	s.do(command{Op: "delete_snapshot", Snapshot: named})
	s.tenant.mustFail(s, "snapshot_deleted", command{Op: "get_snapshot", Snapshot: named})
}

func (s *scenario) stayInOwnNamespace() {
	if listed := s.do(command{Op: "list_namespaces"}).Items; !slices.Equal(listed, []string{s.namespace}) {
		s.Fatalf("the tenant sees the namespaces %v", listed)
	}
	s.tenant.mustFail(s, "permission_denied", command{Op: "list_snapshots", Namespace: "default"})
	s.admin.must(s, command{Op: "revoke", Name: s.keyID})
	s.eventually("the key is refused", func() bool { return s.tenant(command{Op: "list_namespaces"}).Reason == "unauthenticated" })
}
