package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

var (
	ErrUsage    = errors.New("usage")
	errProblems = errors.New("the repository has problems")
)

// exitCodes is the one place where an error becomes an exit code. The first
// match wins, and an error that matches nothing is 1.
var exitCodes = []struct {
	code    int
	meaning string
	errors  []error
}{
	{0, "done", nil},
	{1, "any other failure, or the answer to a question was no", nil},
	{2, "the command line or the request is wrong", []error{ErrUsage, api.InvalidArgument, api.TokenMismatch}},
	{3, "it does not exist, or was deleted", []error{api.NotFound, api.SnapshotDeleted, client.ErrDeleted}},
	{4, "refused, and asking again will not help", []error{
		api.TokenExpired, api.LayerCondemned, api.LayerNotSealed, api.ChainTooDeep, api.HolderFenced, api.NameMoved, api.SnapshotNamed, api.AlreadyExists, api.DoesNotFit,
		api.SandboxTaken, api.SandboxMoved, api.SandboxEmpty, api.SandboxHead, api.SnapshotUndeleted, api.HolderAlive,
		api.QuotaExceeded, api.CursorExpired, client.ErrReleased,
		api.UnsavedWrites, api.VolumeInUse, api.HostCordoned,
		api.WrongKey, layer.ErrForeign, layer.ErrKey, layer.ErrIndexTooLarge, client.ErrReplaced, errCopyRefused,
	}},
	{5, "bytes are wrong or missing, or fsck found problems", []error{client.ErrCorrupt, client.ErrMissing, layer.ErrCorrupt, errProblems}},
	{6, "not allowed", []error{api.Unauthenticated, api.PermissionDenied, api.NotGranted, api.GrantLapsed}},
	{7, "no answer in time; it may or may not have taken effect", []error{api.Unavailable, api.Overloaded, context.DeadlineExceeded}},
}

// commandRan is set once a command starts to run. Any error before that comes from cobra, and is a
// usage error.
var commandRan bool

func init() {
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := errors.Join(applyEnvironment(cmd), refuseEmpty(cmd, args), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		commandRan = err == nil
		return err
	}
	topic := &cobra.Command{Use: "exit-codes", Short: "What each exit code means"}
	for _, e := range exitCodes {
		topic.Long += fmt.Sprintf("%d  %s\n", e.code, e.meaning)
	}
	root.AddCommand(topic)
}

// reportExit prints the error, if there is one, and returns the exit code.
func reportExit(cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	if !commandRan {
		err = fmt.Errorf("%w: %w", ErrUsage, err)
	}
	fmt.Fprintln(os.Stderr, paletteFor(os.Stderr).paint(red, "tidemark:"), escapeLines(err.Error()))
	if errors.Is(err, ErrUsage) {
		fmt.Fprintf(os.Stderr, "See `%s --help`.\n", cmd.CommandPath())
	}
	for _, e := range exitCodes {
		if slices.ContainsFunc(e.errors, func(target error) bool { return errors.Is(err, target) }) {
			return e.code
		}
	}
	return 1
}
