// Package localceph runs Ceph and its S3 gateway on this machine, as plain
// processes on loopback. It is only for tests: there is one copy of the data,
// and the daemons trust each other.
package localceph

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/storetest"
	"github.com/tidemark/tidemark/lab/freeport"
)

// User owns the buckets.
const User = "tidemark"

// A Ceph is one monitor, one OSD on a sparse file, and one gateway. None of
// them outlives this program. Its methods are for one goroutine at a time.
type Ceph struct {
	dir     string
	account config.Store
	daemons map[string]*exec.Cmd
}

// Start makes a new Ceph in an empty directory, and returns once its gateway answers.
func Start(ctx context.Context, dir string) (*Ceph, error) {
	c := &Ceph{dir: dir, daemons: map[string]*exec.Cmd{}}
	if err := c.create(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("starting Ceph in %s: %w", dir, err)
	}
	return c, nil
}

func (c *Ceph) create(ctx context.Context) error {
	addresses, err := freeport.Addresses(2)
	if err != nil {
		return err
	}
	monitor := "[v2:" + addresses[0] + "]"
	c.account = config.Store{URL: "http://" + addresses[1], AccessKey: rand.Text(), SecretKey: rand.Text()}
	cluster := uuid.NewString()
	osd := uuid.NewString()
	text := strings.NewReplacer("CLUSTER", cluster, "MONITOR", monitor, "GATEWAY", addresses[1], "DIRECTORY", c.dir).Replace(settings)
	err = errors.Join(os.WriteFile(c.path("ceph.conf"), []byte(text), 0o600), os.Mkdir(c.path("osd"), 0o700))
	if err != nil {
		return err
	}
	run := func(args ...string) func() error {
		return func() error {
			_, err := c.run(ctx, args...)
			return err
		}
	}
	for _, step := range []func() error{
		run("monmaptool", "--create", "--fsid", cluster, "--addv", "only", monitor, c.path("monmap")),
		run("ceph-mon", "--id", "only", "--mkfs", "--monmap", c.path("monmap")),
		func() error { return c.spawn("ceph-mon", "--id", "only") },
		run("ceph", "osd", "new", osd),
		run("ceph-osd", "--id", "0", "--mkfs", "--osd-uuid", osd),
		func() error { return c.spawn("ceph-osd", "--id", "0") },
		run("radosgw-admin", "user", "create", "--uid", User, "--display-name", User,
			"--access-key", c.account.AccessKey, "--secret-key", c.account.SecretKey),
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return c.StartGateway(ctx)
}

// settings leave the behaviour of the gateway as Debian ships it.
const settings = `[global]
fsid = CLUSTER

# Everything stays on loopback, and in one directory.
mon_host = MONITOR
ms_bind_msgr1 = false
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
rgw_frontends = beast endpoint=GATEWAY tcp_nodelay=1
run_dir = DIRECTORY
rgw_data = DIRECTORY
crash_dir = DIRECTORY
mon_data = DIRECTORY/mon
osd_data = DIRECTORY/osd
log_file = DIRECTORY/$name.log
mon_cluster_log_file = /dev/null
debug_rgw = 0

# The daemons have no keys.
keyring = /dev/null
auth_client_required = none
auth_cluster_required = none
auth_service_required = none
ms_mon_client_mode = crc

# One small OSD is the whole cluster.
bluestore_block_size = 16G
osd_memory_target = 1G
osd_crush_chooseleaf_type = 0
osd_pool_default_size = 1
osd_pool_default_pg_num = 4
osd_pool_default_pg_autoscale_mode = off
mon_data_avail_crit = 1
paxos_propose_interval = 0.01
`

func (c *Ceph) path(name string) string { return filepath.Join(c.dir, name) }

func (c *Ceph) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "CEPH_CONF="+c.path("ceph.conf"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (c *Ceph) run(ctx context.Context, args ...string) ([]byte, error) {
	out, err := c.command(ctx, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("%s: %w: %s", args[0], err, exit.Stderr)
	}
	return out, err
}

func (c *Ceph) spawn(args ...string) error {
	cmd := c.command(context.Background(), append(args, "--foreground")...)
	if err := cmd.Start(); err != nil {
		return err
	}
	c.daemons[args[0]] = cmd
	return nil
}

func (c *Ceph) kill(program string) {
	if cmd := c.daemons[program]; cmd != nil {
		_ = cmd.Process.Kill() // it may have died by itself
		_ = cmd.Wait()
		delete(c.daemons, program)
	}
}

// Admin runs radosgw-admin, and returns what it prints.
func (c *Ceph) Admin(ctx context.Context, args ...string) ([]byte, error) {
	return c.run(ctx, append([]string{"radosgw-admin"}, args...)...)
}

// Rados runs rados, which reaches the objects below the gateway.
func (c *Ceph) Rados(ctx context.Context, args ...string) ([]byte, error) {
	return c.run(ctx, append([]string{"rados"}, args...)...)
}

// StartGateway starts the gateway, and waits until it answers.
func (c *Ceph) StartGateway(ctx context.Context) error {
	if err := c.spawn("radosgw", "--name", "client.rgw"); err != nil {
		return err
	}
	probe := http.Client{Timeout: 5 * time.Second}
	for clock.Sleep(ctx, 100*time.Millisecond) {
		if resp, err := probe.Get(c.account.URL); err == nil {
			return resp.Body.Close()
		}
	}
	return fmt.Errorf("the gateway does not answer: %w", ctx.Err())
}

// KillGateway ends the gateway as a crash would.
func (c *Ceph) KillGateway() { c.kill("radosgw") }

// NewBucket makes an empty bucket, and returns the way to reach it.
func (c *Ceph) NewBucket(ctx context.Context) (config.Store, error) {
	return storetest.NewBucket(ctx, c.account)
}

// Close kills the daemons. The directory stays.
func (c *Ceph) Close() {
	for program := range c.daemons {
		c.kill(program)
	}
}
