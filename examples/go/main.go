// This program is a first use of the Go SDK. It saves a file as a snapshot, takes a hold on it,
// deletes the snapshot, and shows that the hold still keeps the bytes. docs/how-to/sdks.md says how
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
	snapshot, err := files.Push(ctx, host, files.PushOptions{
		Namespace: "acme",
		Files:     []files.File{{Name: "disk", Path: disk}},
	})
	if err != nil {
		return err
	}

	hold, err := host.Pin(ctx, snapshot.Id)
	if err != nil {
		return err
	}
	defer hold.Release(ctx) // The layer is deleted after this, and not before.
	if err := sdk.DeleteSnapshot(ctx, snapshot.Id); err != nil {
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
	fmt.Printf("The snapshot is deleted, and its disk still says %q.\n", text)
	return nil
}
