package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/base/textfile"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "environment",
		Short: "How to give settings as environment variables",
		Long: `Each flag of each command has a variable, made of their names: TIDEMARK_AGENT_CACHE_SIZE
is "agent --cache-size", and TIDEMARK_VOLUME_CHECKPOINT_NAMESPACE is "volume checkpoint
--namespace". A flag on the command line wins. Only --yes has no variable.

These apply to every command that has the flag:

  TIDEMARK_NODE            --node, with commas between the URLs
  TIDEMARK_CLUSTER         --cluster
  TIDEMARK_CREDENTIAL      --credential
  TIDEMARK_AUTHORITY       --authority
  TIDEMARK_API_KEY         an API key, which no flag takes
  TIDEMARK_HOLDER          --holder, for the commands that act as a holder
  TIDEMARK_AGENT           --agent
  TIDEMARK_CONFIG          --config
  TIDEMARK_TIMEOUT         --timeout
  TIDEMARK_NO_ENCRYPTION   --no-encryption

Each key of a node's configuration has one too, such as TIDEMARK_SERVE_STORE_BUCKET,
which wins over the file. docs/reference/configuration.md has the details.`,
	})
}

// sharedFlags mean the same in every command, so each also has a variable that names no
// command. The flags that say where the cluster is, and who calls, are read by remote.
var sharedFlags = []string{"config", "timeout", "no-encryption"}

// variableFor returns the name of the variable for some words, such as "tidemark push no-encryption".
func variableFor(words string) string {
	return strings.ToUpper(strings.NewReplacer(" ", "_", "-", "_").Replace(words))
}

// applyEnvironment sets the flags that the command line has left out.
func applyEnvironment(cmd *cobra.Command) error {
	var given []string
	cmd.Flags().Visit(func(flag *pflag.Flag) { given = append(given, flag.Name) })
	var errs []error
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		// The environment cannot set --yes, because that would confirm every question in advance.
		if flag.Changed || flag.Name == "yes" || flag.Name == "help" || excludedBy(flag, given) {
			return
		}
		variable := variableFor(cmd.CommandPath() + " " + flag.Name)
		value, found := os.LookupEnv(variable)
		if !found && slices.Contains(sharedFlags, flag.Name) {
			variable = variableFor(root.Name() + " " + flag.Name)
			value, found = os.LookupEnv(variable)
		}
		if !found {
			return
		}
		if err := cmd.Flags().Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", variable, err))
		}
	})
	return errors.Join(errs...)
}

// excludedBy reports whether a flag cannot be used together with one of those that were given.
func excludedBy(flag *pflag.Flag, given []string) bool {
	const exclusiveGroups = "cobra_annotation_mutually_exclusive" // as MarkFlagsMutuallyExclusive notes them
	rivals := strings.Fields(strings.Join(flag.Annotations[exclusiveGroups], " "))
	return slices.ContainsFunc(rivals, func(rival string) bool { return slices.Contains(given, rival) })
}

// nodesFromEnvironment returns the URLs in TIDEMARK_NODE, if it is set. It refuses to
// choose if TIDEMARK_CLUSTER names another cluster, since one of them was left over.
func nodesFromEnvironment() ([]string, error) {
	nodes := strings.FieldsFunc(textVariable("TIDEMARK_NODE"), func(c rune) bool { return c == ',' || unicode.IsSpace(c) })
	path := os.Getenv("TIDEMARK_CLUSTER")
	if len(nodes) == 0 || path == "" {
		return nodes, nil
	}
	file, err := clusterfile.Load(path)
	if err != nil || !slices.Contains(file.URLs(), nodes[0]) {
		return nil, errors.New("TIDEMARK_NODE and TIDEMARK_CLUSTER do not name the same cluster; unset one of them")
	}
	return nodes, nil
}

// textVariable returns a variable that may have been filled from a text file, as by $(cat FILE).
func textVariable(name string) string {
	text, _ := textfile.Decode([]byte(os.Getenv(name))) // bad bytes are replaced, and cause no error
	return strings.TrimSpace(string(text))
}
