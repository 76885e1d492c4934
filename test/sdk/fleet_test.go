package sdk

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/image/imagetest"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

var (
	movedSandboxes = flag.Int("sandboxes", 3, "how many TestASchedulerDrainsAndRecoversItsOwnHosts moves")
	movedKiB       = flag.Int("unsaved-kib", 4, "how much each of those writes before a move")
)

// It prints why a living host and another's host are not fenced, and what a dead one had.
const hostsInJavaScript = `
import { Agent, Cluster } from "tidemark";

const { hosts } = new Cluster();
for (const host of ["vm-1", "vm-3"]) await hosts.fence(host, "a mistake").catch((error) => console.log(error.reason));
await hosts.fence("vm-2", "it is off");
let orphans = 0;
for await (const box of hosts.sandboxes("vm-2")) if (!box.writer) orphans++;
console.log(orphans);
await new Agent().uncordon();
console.log((await new Agent().status()).cordoned);
`

// A managedFleet has a scheduler whose key names vm-1 and vm-2, but not vm-3.
type managedFleet struct {
	*sandboxFleet
	env []string
	sdk *client.Client
}

func startManagedFleet(t *testing.T) managedFleet {
	f := managedFleet{sandboxFleet: startSandboxFleet(t, 3, func(c *config.Node) { c.Hosts.SuspectAfter = 30 * time.Second })}
	f.user.apiKey = f.asAdmin("api-key", "create", "pool", "--write", "acme*", "--sign-grants", "--hosts", "vm-1,vm-2*")
	var sockets []string
	for host, agent := range f.agents {
		sockets = append(sockets, host+"="+agent.Socket())
	}
	f.env = append(f.user.environment(), "PYTHONPATH="+absolute(t, root+"/sdk/python/src"), "TIDEMARK_AGENTS="+strings.Join(sockets, ","))
	f.sdk = f.clientOf(f.user.apiKey)
	return f
}

func (f managedFleet) clientOf(key string) *client.Client {
	sdk, err := client.New(client.Config{Nodes: f.user.nodes, APIKey: key, Authority: f.user.authority})
	check(f, err)
	f.Cleanup(func() { sdk.Close(f.Context()) })
	return sdk
}

var schedulerCommand = []string{python, "-B", root + "/examples/scheduler/scheduler.py"}

// schedule runs the scheduler. The sandboxes that it opens are saved at an interval, in seconds.
func (f managedFleet) schedule(interval int, args ...string) []string {
	f.Helper()
	began := time.Now()
	output := run(f, "", append(f.env, fmt.Sprint("TIDEMARK_INTERVAL=", interval)), slices.Concat(schedulerCommand, args)...)
	f.Logf("%s took %v", args[0], time.Since(began))
	return strings.Fields(output)
}

// sandboxesOn takes pages of one, so that there are several.
func (f managedFleet) sandboxesOn(sdk *client.Client, host string) (found []*api.Sandbox) {
	f.Helper()
	req := &api.ListSandboxesRequest{Host: host, PageSize: 1}
	for more := true; more; more = req.PageToken != "" {
		page, err := sdk.Raw().ListSandboxes(f.Context(), req)
		check(f, err)
		found = append(found, page.Sandboxes...)
		req.PageToken = page.NextPageToken
	}
	return found
}

func TestASchedulerDrainsAndRecoversItsOwnHosts(t *testing.T) {
	const rarely, often = 3600, 1
	f := startManagedFleet(t)
	image := imagetest.NewLayout(t, imagetest.Tar(t, imagetest.File("app", "one"))).Source()
	f.schedule(rarely, "template", "acme/app:v1", image, "vm-1", "1", "0")
	for i := range *movedSandboxes {
		name := fmt.Sprintf("acme%d/box", i)
		f.schedule(rarely, "create", name, "acme/app:v1")
		f.schedule(rarely, "run", name, "vm-1")
	}
	boxes := f.sandboxesOn(f.sdk, "vm-1")
	tenant := f.clientOf(f.asAdmin("api-key", "create", "tenant", "--read", "acme0"))
	if visible := f.sandboxesOn(tenant, "vm-1"); len(boxes) != *movedSandboxes || len(visible) != 1 {
		t.Fatalf("the scheduler sees %v, and a tenant %v", boxes, visible)
	}
	work := func(host string) string {
		text := make([]byte, *movedKiB<<10)
		rand.Read(text)
		for _, box := range boxes {
			write(t, f.agents[host].Path(box.Id, "work"), string(text))
		}
		return string(text)
	}
	wantMoved := func(from, to, text string) {
		t.Helper()
		for _, box := range boxes {
			if read(t, f.agents[to].Path(box.Id, "work")) != text || imagetest.Cat(t, f.agents[to].Path(box.Id, "disk"), "app") != "one" {
				t.Fatalf("%s has lost its work on the way to %s", box.Name, to)
			}
		}
		if left := f.sandboxesOn(f.sdk, from); len(left) > 0 {
			t.Fatalf("%s still has %v", from, left)
		}
	}

	unsaved := work("vm-1")
	f.schedule(often, "drain", "vm-1", "vm-2")
	f.schedule(often, "drain", "vm-1", "vm-2")
	wantMoved("vm-1", "vm-2", unsaved)
	if status := f.agents["vm-1"].Status(); !status.Cordoned || status.Volumes != 0 {
		t.Fatalf("the drained host has %v", status)
	}
	f.wantRefusal("vm-1 is cordoned", "run", boxes[0].Name, "vm-1")
	f.wantRefusal("TIDEMARK_AGENTS lacks vm-9", "run", boxes[0].Name, "vm-9")
	f.wantRefusal("required: host", "run", boxes[0].Name)
	wantMoved("vm-1", "vm-2", unsaved) // None of those has stopped the sandbox.
	f.wantOnlyOwnHosts(tenant)

	f.schedule(often, "sweep", "vm-2") // It renews the grants.
	scheduled := work("vm-2")
	f.awaitSaved("vm-2")
	f.agents["vm-2"].KillAll()
	// The scheduler finds the sandboxes even though a predecessor has fenced their host.
	output := run(t, install(t, "typescript").project, f.env, "node", "--input-type=module", "--eval", hostsInJavaScript)
	if want := fmt.Sprintf("holder_alive\npermission_denied\n%d\nfalse\n", len(boxes)); output != want {
		t.Fatalf("TypeScript printed:\n%s", output)
	}
	cli := func(args ...string) string {
		return run(t, "", append(f.env, "TIDEMARK_STATE="+filepath.Join(t.TempDir(), "state")), append([]string{localtest.Binary(t)}, args...)...)
	}
	if listed := cli("sandbox", "list", "--host", "vm-2"); strings.Count(listed, "/box") != len(boxes) {
		t.Errorf("the command line lists:\n%s", listed)
	}
	if listed := cli("sandbox", "list"); strings.Count(listed, "/box") != len(boxes) {
		t.Errorf("the key's own namespaces have:\n%s", listed)
	}
	cli("fence", "--hosts", "vm-2", "--reason", "it is off", "--yes")
	f.schedule(rarely, "recover", "vm-2", "vm-1")
	f.schedule(rarely, "recover", "vm-2", "vm-1")
	wantMoved("vm-2", "vm-1", scheduled)

	f.wantRefusal(string(api.HolderAlive), "recover", "vm-1", "vm-3")
}

func (f managedFleet) wantRefusal(text string, args ...string) {
	f.Helper()
	mistake := exec.CommandContext(f.Context(), python, slices.Concat(schedulerCommand[1:], args)...)
	mistake.Env = append(os.Environ(), f.env...)
	if output, _ := mistake.CombinedOutput(); !strings.Contains(string(output), text) {
		f.Errorf("%v printed:\n%s", args, output)
	}
}

func (f managedFleet) awaitSaved(host string) {
	f.agents[host].Await("the scheduled checkpoints", func(*api.GetAgentStatusResponse) bool {
		listed, err := f.agents[host].ListVolumes(f.Context(), &api.ListVolumesRequest{})
		check(f, err)
		return !slices.ContainsFunc(listed.Volumes, func(v *api.Volume) bool { return v.DirtyBytes > 0 })
	})
}

// wantOnlyOwnHosts tries the fences that the scheduler and a tenant must be denied.
func (f managedFleet) wantOnlyOwnHosts(tenant *client.Client) {
	ctx := f.Context()
	own, others := f.agents["vm-1"].Status().Holder, f.agents["vm-3"].Status().Holder
	_, rebooted := f.sdk.Raw().FenceHost(ctx, &api.FenceHostRequest{Holder: own, Rebooted: true})
	for what, err := range map[string]error{
		"another's host":          f.sdk.Fence(ctx, others, "no"),
		"another's among its own": f.sdk.FenceAll(ctx, []string{own, others}, "no"),
		"even if alive":           f.sdk.FenceEvenIfAlive(ctx, own, "no"),
		"many, even if alive":     f.sdk.FenceAllEvenIfAlive(ctx, []string{own}, "no"),
		"as if rebooted":          rebooted,
		"by a tenant":             tenant.Fence(ctx, own, "no"),
		"many, by a tenant":       tenant.FenceAll(ctx, []string{own}, "no"),
	} {
		if !errors.Is(err, api.PermissionDenied) {
			f.Errorf("a fence of %s got %v", what, err)
		}
	}
	var hosts []string
	req := &api.ListHoldersRequest{PageSize: 1}
	for more := true; more; more = req.PageToken != "" {
		page, err := f.sdk.Raw().ListHolders(ctx, req)
		check(f, err)
		for _, holder := range page.Holders {
			hosts = append(hosts, holder.Host)
		}
		req.PageToken = page.NextPageToken
	}
	if !slices.Equal(hosts, []string{"vm-1", "vm-2"}) {
		f.Errorf("the scheduler sees the hosts %q", hosts)
	}
}
