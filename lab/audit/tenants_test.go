package audit

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

var (
	sandboxes = flag.Int("sandboxes", 6, "how many sandboxes TestTenants runs on volumes")
	authority = flag.String("authority", "", "with -cluster, the directory of its authority, with which TestTenants makes hosts")
	program   = flag.String("tidemark", "tidemark", "with -cluster, the program that TestTenants runs as the agent")
)

// clockError is how far the clocks of separate machines may differ.
const clockError = 200 * time.Millisecond

// A fleet is the hosts and tenants of a cluster that has TLS, grants and a master key.
type fleet struct {
	*audit
	authority string
	anonymous http.RoundTripper // trusts the nodes, and shows no certificate
	scheduler string            // an API key that signs grants for every namespace
	machines  []*machine
	canary    []byte // what every guest writes, amid bytes that do not compress

	secretsMu sync.Mutex
	secrets   [][]byte // the latest few
}

// TestTenants checks the promises of the agent, volumes, grants, API keys, encryption, quotas and retention.
func TestTenants(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Geteuid() != 0 {
		testreport.CannotRun(t, "the agent needs root and /dev/fuse")
	}
	f := startFleet(t)
	f.machines = []*machine{f.newMachine(t, "vm-host-1"), f.newMachine(t, "vm-host-2")}
	dying := f.newMachine(t, "vm-host-dying")
	zombie := f.newMachine(t, "vm-host-zombie")
	rebooting := f.newMachine(t, "vm-host-rebooting")
	fresh := f.newMachine(t, "vm-host-fresh")
	ours := f.newKey(fields{"write": []string{"ours"}}).enrol("laptop")
	theirs := f.newKey(fields{"write": []string{"theirs"}}).enrol("laptop")
	host := f.newHost(t, "bare-host")
	thief := f.newHost(t, "bare-host-2")
	accounts := []*account{f.newAccount("snapshots", 1), f.newAccount("bytes", layerBytes)}
	retainer := f.newRetainer()
	f.must("TenantService/SetRetention", fields{"token": f.begun(""), "namespace": ruledBoxes, "skipTrash": true, "rule": fields{"keepLast": 1, "perLabel": "sandbox"}}, nil)

	f.storms += time.Since(f.began) // setting up took none of their time
	t.Logf("the load began at %v", time.Now())
	boxes := f.startSandboxes(*sandboxes)
	var orphan *sandbox
	var rebooted *sandbox
	f.users.Go(func() { rebooted = f.rebootHost(rebooting) })
	f.users.Go(func() { orphan = f.loseHost(dying, zombie) })
	for range 3 {
		f.repeat(100*time.Millisecond, func() { f.tryGrants(ours, theirs, host, thief) })
		f.repeat(0, retainer.expire)
		f.repeat(0, retainer.expire)
		for _, a := range accounts {
			f.repeat(0, a.press)
		}
	}
	f.repeat(0, retainer.series)
	f.repeat(200*time.Millisecond, func() { retainer.look() })
	for i, m := range f.machines {
		f.users.Go(func() { m.breakAgent(uint64(10 + i)) })
	}
	if f.cluster != nil {
		f.users.Go(f.breakNodesAndDisks)
		f.users.Go(f.breakStore)
		f.users.Go(f.rotateKeys)
	}
	f.users.Wait()
	f.heal()

	for _, s := range append(boxes, orphan, rebooted) {
		f.users.Go(func() { s.finish(fresh) })
	}
	for _, a := range accounts {
		f.users.Go(a.finish)
	}
	f.users.Go(retainer.finish)
	f.users.Wait()
	f.seekInBucket()
	f.seekOnNodes()
	f.readDenials(host, thief, theirs)
	for shard := range f.status().Shards {
		var reply struct{ Problems []string }
		f.must("AdminService/Check", fields{"shard": shard}, &reply)
		f.note(event{Op: "status", Name: "fsck is clean", Got: fmt.Sprint(reply.Problems), Want: "[]"})
	}
	// Nobody more is fenced, so a hold that an agent has leaked keeps its layers, and shows.
	for _, namespace := range []string{keptBoxes, ruledBoxes, retained} {
		each(list[snapshot](f.audit, "ListSnapshots", "snapshots", fields{"namespace": namespace}), func(s snapshot) { f.remove(s.ID) })
	}
	f.awaitMatch("the catalog has nothing", f.unlikeCounts(0, 0, 0, 0))
	f.awaitMatch("the bucket has no layer", f.unlikeBucket(nil))
	f.judge(t, "checkpoint", "volume resume", "volume read", "zombie", "rebooted", "granting", "use", "quota", "gone", "secret")
}

func startFleet(t *testing.T) *fleet {
	f := &fleet{audit: &audit{storms: *duration}, authority: *authority, canary: []byte(rand.Text())}
	if *elsewhere == "" {
		f.start(t, local.Options{Engine: *engine, Secure: true, Configure: func(_ int, c *config.Node) {
			c.Collector.RetentionRest = time.Second
			c.Hosts.SuspectAfter = 2 * silence // a rebooted agent waits for half of that
		}})
		f.authority = f.cluster.Authority()
	} else {
		f.joinElsewhere(t)
		f.binary = *program
	}
	trusted := f.https.Transport.(*http.Transport).TLSClientConfig.RootCAs
	f.anonymous = &http.Transport{MaxIdleConnsPerHost: 64, DialContext: dial, TLSClientConfig: &tls.Config{RootCAs: trusted}}
	f.scheduler = f.newKey(fields{"write": []string{"*"}, "signsGrants": true}).secret
	return f
}

func (f *fleet) hostCredential(t *testing.T, name string) string {
	path := filepath.Join(f.dir, name+".pem")
	out, err := exec.Command(f.binary, "certs", "issue", "host", name, "--dir", f.authority, "--out", path).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// newHost returns a host that has no agent, and calls the nodes itself.
func (f *fleet) newHost(t *testing.T, name string) *caller {
	via, err := presenting(f.hostCredential(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return (&caller{fleet: f, via: via, name: name}).enrol(name)
}

// remember keeps a key that must be found neither in the bucket nor on a node.
func (f *fleet) remember(secret []byte) {
	f.secretsMu.Lock()
	defer f.secretsMu.Unlock()
	f.secrets = append(f.secrets[max(0, len(f.secrets)-15):], secret)
}

func (f *fleet) shows(content []byte) bool {
	for _, secret := range append(f.secrets, f.canary) {
		if bytes.Contains(content, secret) || bytes.Contains(content, base64.StdEncoding.AppendEncode(nil, secret)) {
			return true
		}
	}
	return false
}

// seekInBucket reads every object, as a thief with the bucket's credentials would.
func (f *fleet) seekInBucket() {
	e := f.begin(event{Op: "secret", Name: "the bucket shows no guest's bytes and no key"})
	for _, store := range f.file.Stores() {
		s3, err := s3Client(store.Store)
		f.local(err)
		for o := range s3.ListObjectsIter(f.ctx, store.Bucket, minio.ListObjectsOptions{Recursive: true}) {
			f.local(o.Err)
			object, err := s3.GetObject(f.ctx, store.Bucket, o.Key, minio.GetObjectOptions{})
			if err != nil {
				continue
			}
			content, _ := io.ReadAll(object) // it may have been deleted since the listing
			f.local(object.Close())
			if f.shows(content) {
				e.Got = o.Key
			}
		}
	}
	f.end(e)
}

// seekOnNodes reads the nodes' directories and logs, if they are on this machine.
func (f *fleet) seekOnNodes() {
	if f.cluster == nil {
		return
	}
	e := f.begin(event{Op: "secret", Name: "a node's disk and log show no key"})
	for _, node := range f.cluster.Nodes() {
		for _, root := range []string{node.Dir, node.Log} {
			f.local(filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
				content, _ := os.ReadFile(path) // it may be a directory, or have been compacted away
				if f.shows(content) {
					e.Got = path
				}
				return nil
			}))
		}
	}
	f.end(e)
}

// rotateKeys follows the steps of docs/how-to/encryption.md for a key that has leaked, but revokes nothing.
func (f *fleet) rotateKeys() {
	path := f.cluster.MasterKey()
	withBucket := func(verb string) {
		f.await("keys "+verb+" succeeds", func() bool {
			_, failure := f.command(nil, "keys", verb, "--config", f.cluster.Nodes()[0].Config)
			return failure == ""
		})
	}
	for time.Sleep(f.storms / 4); f.stormy(); time.Sleep(f.storms / 4) {
		e := f.begin(event{Op: "fault", Name: "rotate the master key, and add a root key"})
		f.mustRun("keys", "add", path)
		withBucket("rotate")
		f.await("no node reports keyring_mismatch", func() bool {
			time.Sleep(3 * time.Second) // for nodes to read the file and the keyring
			out, _ := f.command(nil, "status")
			return f.status().ailments() == "" && !strings.Contains(out, "keyring")
		})
		text, err := os.ReadFile(path)
		f.local(err)
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		f.local(os.WriteFile(path+".new", []byte(lines[len(lines)-1]+"\n"), 0o600))
		f.local(os.Rename(path+".new", path))
		withBucket("add-root")
		f.end(e)
	}
}

// readDenials requires that the record of denials blames nobody but those who were denied.
func (f *fleet) readDenials(trespassers ...*caller) {
	for _, node := range f.nodes {
		var reply struct {
			Denials []struct {
				Who  struct{ Credential, Name string }
				Call string
			}
		}
		e := f.begin(event{Op: "granting", Name: "only those who were denied are on record"})
		f.until(func() bool {
			return f.try(f.https, 5*time.Second, node, "AccessService/ListDenials", fields{}, &reply) == ""
		})
		for _, d := range reply.Denials {
			known := slices.ContainsFunc(trespassers, func(c *caller) bool { return c.name == d.Who.Name })
			if !known && !strings.HasPrefix(d.Who.Credential, "key-") && !strings.HasPrefix(d.Who.Name, "vm-host") {
				e.Got = fmt.Sprint(d)
			}
		}
		f.end(e)
	}
}
