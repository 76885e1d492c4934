package cli

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A namespaceChoice says which namespaces a listing shows if it was given none.
type namespaceChoice struct {
	cmd *cobra.Command
	all bool
}

// addNamespaceChoice gives --all-namespaces to a command that has --namespace.
func addNamespaceChoice(cmd *cobra.Command) *namespaceChoice {
	c := &namespaceChoice{cmd: cmd}
	// This shows an admin everything, which is not a gain that was measured. It is off because a script that deletes
	// what it lists would then delete every tenant's snapshots. See journal/first-ten-minutes.md.
	cmd.Flags().BoolVarP(&c.all, "all-namespaces", "A", false, "list those of every namespace")
	cmd.MarkFlagsMutuallyExclusive("namespace", "all-namespaces")
	return c
}

func (c *namespaceChoice) namespaces(ctx context.Context, r *remote, trashed bool) ([]string, error) {
	switch {
	case r.who != nil && r.who.Role == certs.User:
		return r.ownNamespaces(ctx, trashed)
	case c.all:
		return r.namespacesIn(ctx, []string{"*"}, trashed)
	case !r.json && !trashed:
		c.nameOthers(ctx, r)
	}
	return []string{"default"}, nil
}

// nameOthers keeps an empty table from passing for an empty repository.
func (c *namespaceChoice) nameOthers(ctx context.Context, r *remote) {
	const most = 5
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var others []string
	for namespace, err := range r.NamespacesWithSnapshots(ctx, "") {
		if err != nil { // The listing does without the hint.
			return
		}
		if len(others) == most {
			others = append(others, "and more")
			break
		}
		if namespace.Name != "default" {
			others = append(others, namespace.Name)
		}
	}
	if len(others) > 0 {
		fmt.Fprintf(c.cmd.ErrOrStderr(), "This is only the namespace \"default\". For others (%s), give --namespace or --all-namespaces.\n", strings.Join(others, ", "))
	}
}

// ownNamespaces returns those that a user may write, or else those that they may read.
func (r *remote) ownNamespaces(ctx context.Context, trashed bool) ([]string, error) {
	scope := r.who.Namespaces
	if len(scope) == 0 {
		scope = r.who.ReadOnly
	}
	return r.namespacesIn(ctx, scope, trashed)
}

// namespacesIn expands the patterns of a scope, such as "ci-*", to the namespaces that have something to list.
func (r *remote) namespacesIn(ctx context.Context, scope []string, trashed bool) ([]string, error) {
	var namespaces []string
	for _, entry := range scope {
		prefix, isPattern := strings.CutSuffix(entry, "*")
		if !isPattern {
			namespaces = append(namespaces, entry)
			continue
		}
		listings := []iter.Seq2[*api.Namespace, error]{r.NamespacesWithSnapshots(ctx, prefix)} // A deleted sandbox counts as a snapshot.
		if trashed {
			listings = append(listings, r.NamespacesWithTrash(ctx, prefix))
		}
		for _, listing := range listings {
			for namespace, err := range listing {
				if err != nil {
					return nil, err
				}
				namespaces = append(namespaces, namespace.Name)
			}
		}
	}
	slices.Sort(namespaces)
	return slices.Compact(namespaces), nil
}
