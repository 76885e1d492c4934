package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
)

var nameGroup = commandGroup("name", "Give snapshots names such as python:latest")

// changeName gives cmd the flag --expect, and returns a SetName that obeys it.
func changeName(cmd *cobra.Command) func(ctx context.Context, r *remote, name, snapshot string) error {
	previous := cmd.Flags().String("expect", "", "only if the name points to this snapshot `ID` now; \"\" means only if it is new")
	cobra.CheckErr(cmd.Flags().SetAnnotation("expect", mayBeEmpty, []string{"true"}))
	return func(ctx context.Context, r *remote, name, snapshot string) (err error) {
		if cmd.Flags().Changed("expect") {
			err = r.MoveName(ctx, name, *previous, snapshot)
		} else {
			*previous, err = r.SetName(ctx, name, snapshot)
		}
		switch {
		case err != nil:
			return err
		case snapshot == "" && *previous == "":
			r.row("there was no " + name)
		case snapshot == "":
			r.row("removed " + name + ", which was " + *previous)
		case *previous == "":
			r.row(name + " is " + snapshot)
		default:
			r.row(name + " is " + snapshot + ", and was " + *previous)
		}
		return r.object(&api.SetNameResponse{Previous: *previous}, map[string]any{"name": name, "snapshot": snapshot})
	}
}

// namesOf returns the names of one snapshot, or of all if it is empty, keyed by snapshot ID. For a
// user, all means those that they may list.
func (r *remote) namesOf(ctx context.Context, snapshot string) (map[string][]string, error) {
	names := map[string][]string{}
	prefixes := []string{""}
	if snapshot == "" && r.who != nil && r.who.Role == certs.User {
		prefixes = nil
		for _, namespace := range slices.Concat(r.who.Namespaces, r.who.ReadOnly) {
			prefix, isPattern := strings.CutSuffix(namespace, "*")
			if !isPattern {
				prefix += "/"
			}
			prefixes = append(prefixes, prefix)
		}
	}
	for _, prefix := range prefixes {
		for n, err := range r.Names(ctx, prefix, snapshot) {
			if err != nil {
				return nil, err
			}
			if !slices.Contains(names[n.Snapshot], n.Name) { // a key's namespaces may overlap
				names[n.Snapshot] = append(names[n.Snapshot], n.Name)
			}
		}
	}
	return names, nil
}
