// Package localpg runs the machine's own PostgreSQL for a local cluster: a
// primary whose commits wait for either of two standbys, so that as with three
// Raft replicas, every write is on two disks of three.
package localpg

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/config"
)

// Servers is how many a cluster has, the primary included.
const Servers = 3

const role = "tidemark"

// URL returns the connection string of a server. It has the password in it.
func URL(listen, password string) string {
	return fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable", url.UserPassword(role, password), listen)
}

// Probe returns nil if the server is a primary that has a standby, or a standby that follows one.
func Probe(ctx context.Context, s config.LocalPostgres) error {
	conn, err := pgx.Connect(ctx, URL(s.Listen, s.Password))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var streaming bool
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming')
		OR EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')`).Scan(&streaming)
	if err == nil && !streaming {
		return errors.New("it does not replicate yet")
	}
	return err
}

// Exec makes the server's data if there is none, and turns this process into
// the server. It returns only with an error.
func Exec(ctx context.Context, s config.LocalPostgres) error {
	bin, err := findPrograms()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // the parent-death signal is a setting of the thread
	home, err := becomeOwner(s.Dir)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Setenv("PGPASSWORD", s.Password), os.Setenv("PGUSER", role), os.Setenv("HOME", home)); err != nil {
		return err
	}
	data := filepath.Join(home, "data")
	_, err = os.Stat(data)
	if errors.Is(err, fs.ErrNotExist) {
		err = create(ctx, s, bin, data)
	}
	if err != nil {
		return err
	}
	command := []string{filepath.Join(bin, "postgres"), "-D", data}
	for _, setting := range settings(s) {
		command = append(command, "-c", setting)
	}
	return syscall.Exec(command[0], command, os.Environ())
}

// findPrograms returns the directory of PostgreSQL's server programs, which
// Debian keeps off the path.
func findPrograms() (string, error) {
	if path, err := exec.LookPath("initdb"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	if found, _ := filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin/initdb"); len(found) > 0 {
		return filepath.Dir(found[len(found)-1]), nil
	}
	return "", errors.New("PostgreSQL is not installed; run `make system-packages`, or put its initdb on the path")
}

// becomeOwner makes the directory, and returns a path to it that the server can
// use. PostgreSQL does not run as root, so root hands the directory to nobody
// and becomes that user. The directories above it stay closed to that user,
// who reaches this one through an open descriptor.
func becomeOwner(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil || os.Geteuid() != 0 {
		return dir, err
	}
	const nobody = 65534
	fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return "", err
	}
	parent := os.Getppid()
	if err := errors.Join(os.Chdir("/"), unix.Fchown(fd, nobody, nobody), syscall.Setgroups(nil), syscall.Setgid(nobody), syscall.Setuid(nobody)); err != nil {
		return "", fmt.Errorf("becoming the user nobody: %w", err)
	}
	// Changing user clears the parent-death signal, so set it again.
	err = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)
	if os.Getppid() != parent {
		err = errors.New("the cluster has ended")
	}
	return fmt.Sprint("/proc/self/fd/", fd), err
}

// settings are a plain tuning for many small writes, with no less durability than the defaults.
func settings(s config.LocalPostgres) []string {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // if this fails, the buffers get their minimum size
	buffersMiB := min(max(uint64(machine.Totalram)*uint64(machine.Unit)/16>>20, 128), 8192)
	host, port, _ := net.SplitHostPort(s.Listen)
	list := []string{
		"cluster_name=" + s.Name, "listen_addresses=" + host, "port=" + port, "unix_socket_directories=",
		"synchronous_standby_names=ANY 1 (*)", "wal_retrieve_retry_interval=200ms",
		"max_connections=500", fmt.Sprintf("shared_buffers=%dMB", buffersMiB),
		"wal_buffers=64MB", "max_wal_size=16GB", "checkpoint_timeout=15min", "random_page_cost=1.1", "jit=off",
		"autovacuum_naptime=5s", "autovacuum_max_workers=6", "autovacuum_vacuum_cost_limit=2000",
		// A new database has no log segments to recycle. Every commit would wait while
		// the primary, and then the standbys, filled the next one with zeros.
		"wal_init_zero=off",
	}
	if host, port, err := net.SplitHostPort(s.Primary); err == nil {
		list = append(list, fmt.Sprintf("primary_conninfo=host=%s port=%s", host, port), "primary_slot_name="+s.Name)
	}
	return list
}
