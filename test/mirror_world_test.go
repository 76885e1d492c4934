package test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A mirrored is a first site, with a second whose nodes are off, and whose files name the mirror's stores.
type mirrored struct {
	*world
	second *local.Cluster
	// settings are in file.
	settings   config.Mirror
	file       string
	credential string
	// promotion has the lines that promote has printed, each after its time.
	promotion []string
}

const mirrorPrefix = "mirror"

// withMirror prepares a mirror, and starts none of its processes. With a delay, it reclaims storage that soon.
func withMirror(w *world, second local.Options, delay time.Duration) *mirrored {
	w.Helper()
	second.Stores, second.Shards = len(w.cluster.Stores()), 1
	m := &mirrored{world: w, second: localtest.Start(w, second), file: filepath.Join(w.TempDir(), "mirror.toml")}
	m.settings = config.DefaultMirror()
	m.settings.From, m.settings.Every = w.cluster.Buckets(), 200*time.Millisecond
	if delay != 0 {
		m.settings.Delay, m.settings.Testing.RequestLife = delay, delay
	}
	for _, node := range m.second.Nodes() {
		node.Kill()
		settings, err := config.Load(node.Config)
		w.check(err)
		for i := range settings.Stores {
			settings.Stores[i].Prefix = mirrorPrefix
		}
		settings.MasterKey, settings.Shards = w.cluster.MasterKey(), len(w.topology().Leaders)
		m.settings.To = settings.Stores
		w.check(cmp.Or(settings.Save(node.Config), os.RemoveAll(node.Dir)))
	}
	w.check(m.settings.Save(m.file))
	if w.cluster.Admin() != "" {
		m.credential = filepath.Join(w.TempDir(), "mirror.pem")
		_, err := certs.Issue(w.cluster.Authority(), certs.Order{Role: certs.Mirror, Name: "second-site"}, m.credential)
		w.check(err)
	}
	return m
}

// A mirrorProcess is one run of `tidemark mirror`.
type mirrorProcess struct {
	*exec.Cmd
	log  string
	done chan struct{}
}

func (m *mirrored) startMirror() *mirrorProcess {
	m.Helper()
	args := []string{"mirror", "--config", m.file}
	p := &mirrorProcess{Cmd: exec.Command(localtest.BinaryFor(m, args), args...), done: make(chan struct{})}
	p.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+m.cluster.Path(), "TIDEMARK_CREDENTIAL="+m.credential)
	log, err := os.CreateTemp(filepath.Dir(m.file), "log")
	m.check(err)
	defer log.Close()
	p.Stderr, p.log = log, log.Name()
	m.check(p.Start())
	go func() {
		_ = p.Wait() // ProcessState says the same
		close(p.done)
	}()
	m.Cleanup(func() {
		p.end(syscall.SIGKILL)
		if said := p.said(); strings.Contains(said, "DATA RACE") || strings.Contains(said, "panic") || m.Failed() {
			m.Errorf("a mirror's process said:\n%s", said[max(0, len(said)-4000):])
		}
	})
	return p
}

func (p *mirrorProcess) end(signal syscall.Signal) {
	_ = p.Process.Signal(signal) // It may have ended by itself.
	<-p.done
}

func (p *mirrorProcess) said() string {
	text, _ := os.ReadFile(p.log) // The caller misses what it looks for.
	return string(text)
}

// mirrorStatus is what `tidemark status` shows.
func (m *mirrored) mirrorStatus() *api.MirrorStatus {
	return append(m.collector(0).Mirrors, &api.MirrorStatus{})[0]
}

// awaitWhole waits until the mirror has all that was done before the call, and returns its time.
func (m *mirrored) awaitWhole() time.Time {
	m.Helper()
	now := time.Now().UnixMilli()
	eventually(m, "the mirror is whole", func() bool { return m.mirrorStatus().WholeUnixMs > now })
	return time.UnixMilli(m.mirrorStatus().WholeUnixMs)
}

func (m *mirrored) mirroredPath(key string) string {
	return objectPath(m.second.File().Store, mirrorPrefix+"/"+key)
}

func (m *mirrored) isMirrored(l *api.Layer) bool {
	_, err := os.Stat(m.mirroredPath(l.Key))
	return err == nil
}

// onSecondSite runs one of the mirror's commands that take a new node's file.
func (m *mirrored) onSecondSite(code int, command string, flags ...string) string {
	m.Helper()
	return m.cli(code, append([]string{"mirror", command, "--config", m.second.Nodes()[0].Config}, flags...)...)
}

// destroyFirstSite kills its nodes and its stores at once, and deletes all their files.
func (m *mirrored) destroyFirstSite() {
	for _, p := range m.cluster.Processes() {
		p.Freeze()
	}
	for _, p := range m.cluster.Processes() {
		p.Kill()
		m.check(os.RemoveAll(p.Dir))
	}
}

// promote follows the guide, and returns the new cluster with the time to which it has gone back.
func (m *mirrored) promote(flags ...string) (*world, time.Time) {
	m.Helper()
	args := append([]string{"mirror", "promote", "--yes", "--config", m.second.Nodes()[0].Config}, flags...)
	cmd := exec.CommandContext(m.ctx, localtest.BinaryFor(m, args), args...)
	said := &awaitedText{text: "start the new nodes", seen: make(chan struct{}), began: time.Now()}
	cmd.Stdout, cmd.Stderr = said, said
	m.check(cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-said.seen:
	case err := <-ended:
		ended <- err
	}
	for _, node := range m.second.Nodes() {
		m.start(node)
	}
	if err := <-ended; err != nil {
		m.Fatalf("promote: %v\n%s", err, &said.all)
	}
	m.promotion = said.timed
	_, after, _ := strings.Cut(said.all.String(), "the repository went back to ")
	at, err := time.Parse(time.RFC3339, strings.Fields(after)[0])
	m.check(err)
	if strings.Contains(said.all.String(), "not whole") {
		m.Fatalf("promote said:\n%s", &said.all)
	}
	for _, node := range m.second.Nodes() {
		m.check(node.Ready(m.within(timeout)))
	}
	w := enter(m.T, m.second)
	w.store.Bucket += "/" + mirrorPrefix
	return w, at
}

// An awaitedText is a writer that closes seen once it has been given some text.
type awaitedText struct {
	text string
	seen chan struct{}
	all  strings.Builder

	began time.Time
	timed []string
}

func (a *awaitedText) Write(p []byte) (int, error) {
	before := strings.Contains(a.all.String(), a.text)
	a.all.Write(p)
	line, _, _ := bytes.Cut(p, []byte("\n"))
	a.timed = append(a.timed, fmt.Sprintf("%5.1f %.40s", time.Since(a.began).Seconds(), line))
	if !before && strings.Contains(a.all.String(), a.text) {
		close(a.seen)
	}
	return len(p), nil
}

func startFirstSite(t *testing.T, o local.Options) *world {
	configure := o.Configure
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		if configure != nil {
			configure(i, c)
		}
	}
	return enter(t, localtest.Start(t, o))
}
