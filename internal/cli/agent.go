package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent"
	"github.com/tidemark/tidemark/internal/agent/machine"
	agentremote "github.com/tidemark/tidemark/internal/agent/remote"
	"github.com/tidemark/tidemark/internal/agent/supervisor"
	"github.com/tidemark/tidemark/internal/security/certs"
)

var agentCommand = &cobra.Command{
	Use:   "agent --mount DIR --state DIR",
	Short: "Run this host's daemon, which serves snapshots as files",
	Long: `The agent is a host's one holder. It sends the host's heartbeats, and shows each
volume as a directory under --mount. It needs root, /dev/fuse and a tmpfs.

Volumes and the VMs on them outlive the agent's processes. SIGHUP replaces the server
with the program that is now on disk. After SIGINT or SIGTERM, the agent stops as soon
as no process uses the mount. docs/how-to/agent.md is the guide.`,
	Example: `  tidemark agent --mount /mnt/tidemark --state /var/lib/tidemark-agent &
  export TIDEMARK_AGENT=/var/lib/tidemark-agent/agent.sock
  tidemark volume open vm1 python:latest`,
	Args: cobra.NoArgs,
}

// agentFlags are read by both of the agent's processes, which run the same command line.
type agentFlags struct {
	agent.Options
	cluster   remote
	group     string
	jsonLogs  bool
	checkOnly bool
	takeOver  bool
}

func init() {
	f := &agentFlags{Options: agent.Options{CacheBytes: 16 << 30, MemoryBytes: 1 << 30, FillRate: 128 << 20}}
	f.Peers.Rate = 512 << 20
	flags := agentCommand.Flags()
	flags.StringVar(&f.Mount, "mount", "", "the `directory` in which volumes appear")
	flags.StringVar(&f.State, "state", "", "a `directory` on a local disk, for the socket and for writes that are in no checkpoint yet")
	flags.StringVar(&f.Cache, "cache", "", "the `directory` of the cache of layers (default: cache, in --state)")
	flags.Var((*byteSize)(&f.CacheBytes), "cache-size", "the most that the cache takes on disk")
	flags.Var((*byteSize)(&f.MemoryBytes), "max-memory", "the most memory that the agent takes")
	flags.BoolVar(&f.NoSharedMemory, "no-shared-memory", false, "do not let the VMs of related snapshots share the pages that they have inherited")
	flags.Var((*byteSize)(&f.FillRate), "fill-rate", "how much memory of resumed VMs is fetched in the background each second, on average; 0 turns that off")
	flags.StringVar(&f.Peers.Address, "peer-address", "", "fetch from other hosts too, and serve them at this `HOST:PORT`, which they must be able to reach")
	flags.Var((*byteSize)(&f.Peers.Rate), "peer-rate", "the most that is sent to other hosts each second")
	flags.StringVar(&f.Peers.Zone, "zone", "", "fetch first from the other hosts that give this `name`")
	flags.StringVar(&f.MachinesFile, "machines", "", "a `file` that lists the VMs which the agent may start; see docs/how-to/machines.md")
	flags.BoolVar(&f.UseLauncher, "launcher", false, "have \"agent launch\" start those VMs, so that they outlive the agent's container")
	flags.StringVar(&f.Remote.Address, "listen", "", "also serve callers with an API key, over TLS at this `HOST:PORT`; see docs/how-to/fleet.md")
	flags.IntVar(&f.Remote.TenantVolumes, "tenant-volumes", agentremote.DefaultTenantVolumes, "with --listen, how many volumes one namespace may have open")
	flags.IntVar(&f.Remote.TenantVMs, "tenant-vms", agentremote.DefaultTenantVMs, "with --listen, how many VMs one namespace may run")
	flags.IntVar(&f.Nice, "nice", -10, "the nice `value` of the server, for which VMs wait; 0 leaves it as it is")
	flags.StringVar(&f.Host, "host", "", "the `name` to register under (default: the credential's, or the hostname)")
	flags.StringVar(&f.group, "group", "", "let this `group` enter the mount, and so use every volume")
	flags.Var(&f.ImportFrom, "import-from", "a private network such as 10.1.0.0/16, or a directory, from which images may be imported; repeat it for more")
	flags.BoolVar(&f.jsonLogs, "json", false, "log JSON, one object on each line")
	// See agent.Options for what this, --group and --no-encryption gain, and when to turn them on.
	flags.BoolVar(&f.ShowHoles, "show-holes", false, "show the zeros in volumes as holes, which cp skips; no program may then take such a file for a diff")
	flags.BoolVar(&f.NoResend, "no-resend", false, "behave as on a kernel before 6.9, to try out what that means")
	flags.BoolVar(&f.takeOver, "take-over", false, "have an agent that runs on the same --state hand its mount over, as when a container is replaced")
	flags.BoolVar(&f.checkOnly, supervisor.CheckFlag, false, "only check the flags and the files that they name")
	cobra.CheckErr(flags.MarkHidden(supervisor.CheckFlag))
	// Tests raise this to get writes that wait, as those of a file with many partly written blocks do.
	flags.DurationVar(&f.PartialWriteWait, "partial-write-wait", 0, "how long a write waits for the rest of its block")
	cobra.CheckErr(flags.MarkHidden("partial-write-wait"))
	addNoEncryptionFlag(agentCommand, &f.NoEncryption)
	f.cluster.addClusterFlags(agentCommand)
	cobra.CheckErr(agentCommand.MarkFlagRequired("mount"))
	cobra.CheckErr(agentCommand.MarkFlagRequired("state"))
	agentCommand.RunE = f.run
	root.AddCommand(agentCommand)
}

func (f *agentFlags) run(cmd *cobra.Command, _ []string) error {
	outliveLogReader()
	inherited, isServer := supervisor.Inherit()
	err := f.complete()
	if err == nil && !isServer {
		_, err = machine.ReadList(f.MachinesFile)
		err = errors.Join(err, agent.CheckHost(f.State))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUsage, err)
	}
	if f.checkOnly {
		return nil
	}
	if isServer {
		// A terminal sends these to both processes, and only the supervisor should act on them.
		signal.Ignore(syscall.SIGINT, syscall.SIGHUP)
		return agent.Serve(cmd.Context(), inherited, f.Options)
	}
	program, err := exec.LookPath(os.Args[0])
	if err != nil {
		program, err = os.Executable()
	}
	if err != nil {
		return err
	}
	return supervisor.Run(supervisor.Options{Mount: f.Mount, State: f.State, Program: program, Args: os.Args[1:], Log: f.Log, TakeOver: f.takeOver})
}

// complete checks the flags, and fills in the rest of the options.
func (f *agentFlags) complete() error {
	var logs slog.Handler = slog.NewTextHandler(os.Stderr, nil)
	if f.jsonLogs {
		logs = slog.NewJSONHandler(jsonEscaper{os.Stderr}, nil)
	}
	f.Log = slog.New(logs)
	slog.SetDefault(f.Log) // for libraries
	if f.MemoryBytes < agent.MinMemoryBytes {
		return fmt.Errorf("--max-memory must be at least %s", byteCount(agent.MinMemoryBytes))
	}
	err := errors.Join(f.resolvePaths(), f.resolveGroup(), f.cluster.connect())
	if err != nil {
		return err
	}
	if err := errors.Join(f.resolvePeers(), f.resolveRemote()); err != nil {
		return err
	}
	f.Client = f.cluster.Client
	if f.Host == "" {
		f.Host, err = f.cluster.machineName()
	}
	return err
}

func (f *agentFlags) resolvePeers() (err error) {
	if f.Peers.Address == "" {
		return nil
	}
	// A template may put brackets around any address, since it cannot know whether that is IPv6.
	if host, port, err := net.SplitHostPort(f.Peers.Address); err == nil {
		f.Peers.Address = net.JoinHostPort(host, port)
	}
	if err := api.CheckPeer(f.Peers.Address, f.Peers.Zone); err != nil {
		return fmt.Errorf("--peer-address: %w", err)
	}
	if f.Peers.Rate < 1<<20 {
		return errors.New("--peer-rate must be at least 1MiB; to serve nothing, leave out --peer-address")
	}
	who := f.cluster.who
	if who == nil {
		return nil
	}
	if who.Role != certs.Host {
		return errors.New("--peer-address needs a credential from `tidemark certs issue host`, by which other hosts know this one")
	}
	f.Peers.Credential, err = certs.Load(cmp.Or(f.cluster.credentialFile, os.Getenv("TIDEMARK_CREDENTIAL")))
	return err
}

func (f *agentFlags) resolveRemote() error {
	if f.Remote.Address == "" {
		return nil
	}
	if min(f.Remote.TenantVolumes, f.Remote.TenantVMs) < 1 {
		return errors.New("--tenant-volumes and --tenant-vms must be at least 1")
	}
	if _, port, err := net.SplitHostPort(f.Remote.Address); err != nil || port == "" || port == "0" {
		return errors.New("--listen: give an address and a port, such as 10.0.0.7:7402 or :7402")
	}
	if f.cluster.who == nil {
		return errors.New("--listen needs a cluster with TLS, and this host's --credential; see docs/how-to/security.md")
	}
	credential, err := certs.Load(cmp.Or(f.cluster.credentialFile, os.Getenv("TIDEMARK_CREDENTIAL")))
	if err == nil {
		f.Remote.TLS, err = credential.AgentTLS()
	}
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return nil
}

func (f *agentFlags) resolvePaths() error {
	f.Cache = cmp.Or(f.Cache, filepath.Join(f.State, "cache"))
	for _, path := range []*string{&f.Mount, &f.State, &f.Cache} {
		absolute, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = realPath(absolute)
	}
	for _, path := range []string{f.State, f.Cache} {
		if strings.HasPrefix(path+"/", f.Mount+"/") {
			return fmt.Errorf("%s cannot be inside the mount", path)
		}
	}
	if strings.HasPrefix(f.State+"/", f.Cache+"/") {
		return errors.New("--state cannot be the cache or inside it, because the cache may be deleted at any time, and the state has unsaved writes")
	}
	if len(filepath.Join(f.State, agentclient.SocketName)) > agent.MaxSocketPath {
		return fmt.Errorf("%s is too long a path to have a socket in it", f.State)
	}
	return nil
}

// realPath resolves symbolic links, because the table of mounts has none. Unlike
// filepath.EvalSymlinks it asks for no attributes, which on a mount that has no
// server would block, and it takes a path whose end does not exist yet.
func realPath(path string) string {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if errors.Is(err, os.ErrNotExist) {
		return filepath.Join(realPath(filepath.Dir(path)), filepath.Base(path))
	}
	if err != nil {
		return path
	}
	defer unix.Close(fd)
	resolved, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	if err != nil {
		return path
	}
	return resolved
}

func (f *agentFlags) resolveGroup() error {
	id := cmp.Or(f.group, strconv.Itoa(os.Getegid()))
	group, err := user.LookupGroup(id)
	if err == nil {
		id = group.Gid
	}
	number, err := strconv.ParseUint(id, 10, 32)
	if err != nil {
		return fmt.Errorf("there is no group %q", f.group)
	}
	f.Group = uint32(number)
	return nil
}

// A byteSize is a flag's value, such as 512MiB.
type byteSize int64

func (s *byteSize) String() string { return byteCount(int64(*s)) }
func (s *byteSize) Type() string   { return "size" }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || int64(size) < 0 || strings.Contains(text, ",") { // The library drops commas, and reads 1,5GiB as 15 GiB.
		return fmt.Errorf("%q is not a size like 512MiB or 1.5GiB", text)
	}
	*s = byteSize(size)
	return nil
}
