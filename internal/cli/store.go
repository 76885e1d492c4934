package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "store --config FILE",
		Short: "Serve one S3 bucket from a directory",
		Long: `Store is the object store of a local cluster, and "tidemark up" starts it for
you. It syncs every object before it answers, but keeps only one copy.
It runs the program tidemark-store, which must be installed beside tidemark.

The file has five keys:

  listen = "127.0.0.1:7400"
  dir = "/var/lib/tidemark-store"
  bucket = "tidemark"
  access_key = "..."
  secret_key = "..."

With host_access_key and host_secret_key, it has a second key that can only read layers.
With quota_kib, it refuses any PUT that does not fit beside the objects that it has.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveLogReader()
			return serveStore(cmd.Context(), path)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the configuration file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// A StoreMain serves the bucket that a configuration file describes.
type StoreMain func(ctx context.Context, configPath string) error

// serveStore is replaced in tidemark-lab, which has the store built in so that it can make its syncs fail.
var serveStore StoreMain = execStore

// parentDeathSignal is how the store ends with a killed "tidemark up". Only the main thread has it, on which
// variables are initialised, and an exec from any other thread would lose it.
var parentDeathSignal = func() uintptr {
	var signal int32
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0) // it cannot fail
	return uintptr(signal)
}()

// execStore replaces this process by tidemark-store, so that signals reach the store itself.
func execStore(_ context.Context, configPath string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, parentDeathSignal, 0, 0, 0); err != nil {
		return err
	}
	program := filepath.Join(filepath.Dir(self), "tidemark-store")
	err = syscall.Exec(program, []string{program, "--config", configPath}, os.Environ())
	return fmt.Errorf("run %s: %w; install tidemark-store beside tidemark, as the package and \"make build\" do", program, err)
}
