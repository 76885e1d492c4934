package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	o := files.ImportOptions{Image: &api.ImageSource{}}
	var name string
	cmd := &cobra.Command{
		Use:   "import IMAGE --size SIZE",
		Short: "Make a snapshot of a container image, and print its ID",
		Long: `Import publishes a snapshot whose file "disk" is an ext4 file system with the
image's files. It needs no root, and no other program. IMAGE is one of:

  oci:DIR[:TAG]                   an OCI layout
  oci-archive:FILE[:TAG]          a tar archive of one
  docker-archive:FILE[:NAME:TAG]  what docker save writes
  docker://[REGISTRY/]NAME[:TAG]  a registry, with the passwords of docker login

An archive may be compressed with gzip or zstd, or be a pipe such as /dev/stdin.

Images of one namespace share their common first layers, if their disks have the
same size. The disk and its compressed data wait in $TMPDIR until they are uploaded.`,
		Example: `  tidemark import oci:build/app:v1 --size 10GiB --name app:v1
  tidemark import docker://python:3.13 --size 10GiB --memory 1GiB --name team/python:3.13`,
		Args: cobra.ExactArgs(1),
	}
	ttl := addTTLFlag(cmd)
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		o.Started = time.Now()
		o.TTL = time.Duration(*ttl)
		o.Image.Source = args[0]
		if _, err := ids.ParseName(name); name != "" && err != nil {
			return fmt.Errorf("%w: %w", ErrUsage, err)
		}
		if namespace, _, has := strings.Cut(name, "/"); has {
			o.Namespace = cmp.Or(o.Namespace, namespace)
		}
		host, err := r.ownHost(ctx)
		if err != nil {
			return err
		}
		bars, erase := progressBars()
		o.Progress = bars
		o.OnBadBase = func(why error) {
			erase()
			fmt.Fprintln(os.Stderr, "tidemark:", escapeLines(why.Error()))
		}
		snapshot, err := files.Import(ctx, host, o)
		erase()
		if snapshot != nil && name != "" {
			if _, failure := r.SetName(ctx, name, snapshot.Id); failure != nil {
				err = errors.Join(err, fmt.Errorf("the image is imported, but naming it has failed, so use `tidemark name set`: %w", failure))
			}
		}
		return errors.Join(err, r.published(snapshot))
	})
	r.addOwnHolderFlag(cmd)
	flags := cmd.Flags()
	flags.Var((*byteSize)(&o.Size), "size", "the disk's size, such as 10GiB; its free space is not stored")
	flags.Var((*byteSize)(&o.Memory), "memory", `add an empty file "memory" of this size, in which a VM can boot`)
	flags.StringVar(&name, "name", "", "give the snapshot this `NAME`, such as app:v1")
	flags.StringVar(&o.Namespace, "namespace", "", `where to list it (default: what the name has before a slash, or "default")`)
	flags.StringToStringVar(&o.Labels, "label", nil, "a `NAME=VALUE` to attach; repeat it for more")
	flags.StringVar(&o.Image.Platform, "platform", "", "the image's `PLATFORM`, such as linux/arm64 (default: this machine's)")
	flags.StringVar(&o.Base, "base", "", "share layers with this imported `SNAPSHOT` (default: the best in the namespace)")
	_ = cmd.MarkFlagRequired("size") // it exists
	addNoEncryptionFlag(cmd, &o.NoEncryption)
	root.AddCommand(cmd)
}
