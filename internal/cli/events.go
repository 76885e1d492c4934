package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/textfile"
)

func init() {
	var options client.EventOptions
	var cursorFile string
	cmd := &cobra.Command{
		Use:   "events NAMESPACE",
		Short: "Print what was published, deleted and expired, and which hosts fell silent",
		Long: `Events prints a namespace's events, from the oldest that is kept (log.keep). Admins,
and keys that name hosts, also see those hosts become suspects and get fenced.

With --cursor-file, each run goes on where the last one stopped. A run that is killed
may leave its last events to be printed again. Without that flag, the last cursor is
printed on standard error, for --after.`,
		Example: `  tidemark events acme
  tidemark events acme --follow --from-now --cursor-file acme.cursor --json`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.BoolVarP(&options.Follow, "follow", "f", false, "wait for more events")
	flags.BoolVar(&options.FromNow, "from-now", false, "with no cursor, skip the events so far")
	flags.StringVar(&options.After, "after", "", "begin after this `cursor`")
	flags.StringVar(&cursorFile, "cursor-file", "", "keep the cursor in this `file`, and begin after it if it exists")
	cmd.MarkFlagsMutuallyExclusive("after", "cursor-file")
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		if cursorFile != "" {
			return r.printEventsWithFile(ctx, args[0], options, cursorFile)
		}
		var last string
		err := r.printEvents(ctx, args[0], options, func(cursor string) error {
			last = cursor
			return nil
		})
		if last != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "Go on with --after", escapeLine(last))
		}
		return err
	})
	root.AddCommand(cmd)
}

func (r *remote) printEventsWithFile(ctx context.Context, namespace string, options client.EventOptions, path string) error {
	text, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	options.After = strings.TrimSpace(string(text))
	return r.printEvents(ctx, namespace, options, func(cursor string) error { return dirs.WriteFile(path, []byte(cursor+"\n")) })
}

// printEvents calls keep with each page's cursor, once that page has been written out.
func (r *remote) printEvents(ctx context.Context, namespace string, options client.EventOptions, keep func(cursor string) error) error {
	for page, err := range r.Events(ctx, namespace, options) {
		if options.Follow && errors.Is(ctx.Err(), context.Canceled) { // Ctrl-C is how following ends.
			return nil
		}
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			r.row(describeEvent(e))
			if err := r.object(e, nil); err != nil {
				return err
			}
		}
		if err := r.flush(); err != nil {
			return err
		}
		if err := keep(page.Cursor); err != nil {
			return err
		}
	}
	return nil
}

func describeEvent(e *api.Event) string {
	words := []string{e.Snapshot.GetId(), e.Host, e.Holder, e.Cause, e.ReplacedBy, labelList(e.Snapshot.GetLabels())}
	if sandbox := e.Snapshot.GetSandbox(); sandbox != "" {
		words = append(words, fmt.Sprintf("checkpoint %d of %s", e.Snapshot.Sequence, sandbox))
	}
	if until := e.Snapshot.GetTrashedUntilUnixMs(); until != 0 {
		words = append(words, "in the trash until "+timeOf(until))
	}
	words = slices.DeleteFunc(words, func(word string) bool { return word == "" })
	return fmt.Sprintf("%s  %-12s  %s", timeOf(e.UnixMs), e.Kind, strings.Join(words, "  "))
}
