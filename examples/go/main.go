// This program is a first use of the Go SDK. It saves a file in a sandbox, opens that by its name,
// deletes the sandbox, and shows that the hold still keeps the bytes. docs/how-to/sdks.md says how
// to start a cluster for it.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	// The SDK repeats a call until its context ends, so the context needs a deadline.
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()

	// Unlike the other SDKs, this one takes no settings from the environment by itself.
	nodes := os.Getenv("TIDEMARK_NODE")
	if nodes == "" {
		return errors.New("set TIDEMARK_NODE to the URLs of the nodes, with commas between them")
	}
	sdk, err := client.New(client.Config{
		Nodes:     strings.Split(nodes, ","),
		APIKey:    os.Getenv("TIDEMARK_API_KEY"),
		Authority: os.Getenv("TIDEMARK_AUTHORITY"),
	})
	if err != nil {
		return err
	}
	defer sdk.Close(ctx)

	// Holds belong to a holder, which is one boot of one host. A real host gives its kernel's boot
	// ID, and keeps a journal so that a crash leaves no hold behind (docs/how-to/hosts.md).
	host, err := sdk.Register(ctx, "go-example", rand.Text())
	if err != nil {
		return err
	}

	dir, err := os.MkdirTemp("", "go-example")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	disk := filepath.Join(dir, "disk.img")
	if err := os.WriteFile(disk, []byte("hello"), 0o600); err != nil {
		return err
	}
	const name = "acme/go-example"
	box, err := sdk.CreateSandbox(ctx, name, client.SandboxOptions{})
	if err != nil {
		return err
	}
	_, err = files.PushToSandbox(ctx, host, name, box.Sequence, files.PushOptions{Files: []files.File{{Name: "disk", Path: disk}}})
	if err != nil {
		return err
	}

	// This host is now the sandbox's one writer, until CloseSandbox, a takeover or a deletion.
	hold, err := host.OpenSandbox(ctx, name, 0)
	if err != nil {
		return err
	}
	defer hold.Release(ctx) // The layer is deleted after this, and not before.
	box, err = sdk.Sandbox(ctx, name)
	if err != nil {
		return err
	}
	if _, err := sdk.DeleteSandbox(ctx, box, client.SandboxDeletion{}); err != nil {
		return err
	}

	restored := filepath.Join(dir, "restored")
	if _, err := files.Restore(ctx, hold, restored, files.RestoreOptions{}); err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join(restored, "disk"))
	if err != nil {
		return err
	}
	fmt.Printf("The sandbox is deleted, and its disk still says %q.\n", text)
	return nil
}
