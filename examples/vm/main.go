// Vm checkpoints, forks and resumes a real virtual machine with the tidemark
// program, and checks every claim that it prints. QEMU emulates the processor,
// so it needs no KVM. Run it with `make demo-vm`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

var scenes = []struct {
	title string
	play  func(*demo, context.Context) error
}{
	{"Host 1 boots Debian on a volume. The guest fills its memory and disk, and is checkpointed.", (*demo).boot},
	{"The sandbox moves to host 2, works there, and is checkpointed as it runs.", (*demo).move},
	{"It is forked twice while it runs on. Then the agent is killed under all three VMs.", (*demo).fork},
	{"Host 3 has none of its bytes, and resumes it. The store is 20 ms away, with 100 MB/s a stream.", (*demo).resumeCold},
	{"A host without FUSE restores the memory of the first checkpoint, and attaches its disk.", (*demo).attachDisk},
	{"While those two VMs run, the user deletes every sandbox, and a catalog node is killed.", (*demo).deleteAndKillNode},
	{"Each VM verifies all its memory and files, and stops.", (*demo).verifyAndStop},
}

type demo struct {
	*testbed.Testbed
	sdk *client.Client

	host      *testbed.Host // the one that has the sandbox now
	vm        *guest.VM
	snapshots []snapshot
	resumed   snapshot // the one that host 3 runs
	attached  *attachment
}

func main() {
	var options testbed.Options
	flag.StringVar(&options.Binary, "tidemark", "bin/tidemark", "the tidemark program")
	flag.StringVar(&options.Image, "guest", ".tools/vm", "the directory that lab/guest/image/build.sh filled")
	flag.Parse()
	testbed.Main(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
		defer cancel()
		return run(ctx, options)
	})
}

func run(ctx context.Context, options testbed.Options) (err error) {
	d := &demo{}
	d.Testbed, err = testbed.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	d.sdk, err = d.NewClient()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.leaveHost(), d.sdk.Close(ctx)) }()

	for i, scene := range scenes {
		fmt.Printf("\n%d. %s\n", i+1, scene.title)
		err = scene.play(d, ctx)
		if err != nil && d.host != nil {
			return d.host.Explain(err)
		}
		if err != nil {
			return err
		}
	}
	fmt.Println("\nEvery VM went on from where its checkpoint was taken, and nothing is left.")
	return nil
}

func say(format string, args ...any) { fmt.Printf("   "+format+"\n", args...) }

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// until is the demo's only way to wait, so a slow machine only makes it slower.
func until(ctx context.Context, what string, done func() (bool, error)) error {
	for {
		ok, err := done()
		if err == nil && ok {
			return nil
		}
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("waiting until %s: %w", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// expect asks the guest something, and requires an answer.
func expect(vm *guest.VM, function, want string) error {
	got, err := vm.Ask(function)
	if err == nil && got != want {
		err = fmt.Errorf("the guest's answer to %s is %q, and should be %q", function, got, want)
	}
	return err
}
