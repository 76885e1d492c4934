package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func init() {
	cmd := &cobra.Command{
		Use:   "doctor --config FILE",
		Short: "Check a node's buckets and credential",
		Long: `Doctor tries what Tidemark relies on in each bucket of a node's config: permissions,
conditional PUTs, checksums, versioning, lifecycle rules, the marker and the clock. It
needs no running node. It writes and deletes three small objects of its own, under
tidemark/doctor/.

The marker, tidemark/repository.json, says whose bucket this is. If it has been deleted,
--restore-marker writes it again from what else is in the bucket. Give it the config
that the nodes run with.

If hosts have a key to the store, put it in TIDEMARK_HOST_ACCESS_KEY and
TIDEMARK_HOST_SECRET_KEY, and doctor checks that it can neither delete nor overwrite.`,
		Example: "  tidemark doctor --config /etc/tidemark/node.toml",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("config", config.DefaultPath, "the node's configuration `file`")
	restore := cmd.Flags().Bool("restore-marker", false, "first put back any marker that is missing")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		defer tellWaits()()
		c, err := loadConfig(*path)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		failed := 0
		if *restore {
			if err := restoreMarkers(cmd.Context(), out, c); err != nil {
				return err
			}
		}
		for _, s := range c.Stores {
			failed += printFindings(out, s.URL+"/"+s.Bucket, examineStore(cmd.Context(), s))
		}
		if err := checkOrder(cmd.Context(), c); err != nil && (failed == 0 || errors.Is(err, store.ErrForeign)) {
			failed += printFindings(out, *path, []store.Finding{{Check: "the stores are one repository's, in its order", Err: err}})
		}
		if c.Credential != "" {
			failed += printFindings(out, c.Credential, []store.Finding{{Check: "it is this node's, and not about to expire", Err: checkCredential(c)}})
		}
		if failed > 0 {
			return fmt.Errorf("%w: %d of the checks failed", errProblems, failed)
		}
		return nil
	}
	root.AddCommand(cmd)
}

func restoreMarkers(ctx context.Context, out io.Writer, c config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	buckets, err := s3.OpenAll(c.Stores)
	if err != nil {
		return err
	}
	restored, err := store.RestoreMarkers(ctx, buckets, c.Founders)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "restored %d of %d markers\n", restored, len(buckets))
	return nil
}

func checkOrder(ctx context.Context, c config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	buckets, err := s3.OpenAll(c.Stores)
	if err != nil {
		return err
	}
	return store.CheckOrder(ctx, buckets)
}

func examineStore(ctx context.Context, s config.Store) []store.Finding {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	hosts := s
	hosts.SessionToken = ""
	hosts.AccessKey = os.Getenv("TIDEMARK_HOST_ACCESS_KEY")
	hosts.SecretKey = os.Getenv("TIDEMARK_HOST_SECRET_KEY")
	if hosts.AccessKey == "" {
		return store.Examine(ctx, s, nil)
	}
	return store.Examine(ctx, s, &hosts)
}

func checkCredential(c config.Node) error {
	credential, err := certs.Load(c.Credential)
	if err != nil {
		return err
	}
	if time.Until(credential.Expires) < certs.RenewWithin {
		return fmt.Errorf("it ends on %s; issue another and restart the node", credential.Expires.Format(time.DateOnly))
	}
	return credential.Serves(c.Host())
}

func printFindings(out io.Writer, subject string, findings []store.Finding) (failed int) {
	fmt.Fprintln(out, subject)
	for _, f := range findings {
		if f.Err == nil {
			fmt.Fprintf(out, "  ok      %s\n", f.Check)
		} else {
			fmt.Fprintf(out, "  FAILED  %s: %v\n", f.Check, escapeLines(f.Err.Error()))
			failed++
		}
	}
	return failed
}
