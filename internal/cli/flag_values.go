package cli

import (
	"encoding/csv"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkFlagValues changes how the flags of a command and of those below it are read. By itself,
// pflag takes 010 for eight, and keeps only the last value of a label that is given twice.
func checkFlagValues(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimal{flag.Value}
		case "stringToString":
			flag.Value = distinctLabels{flag.Value, map[string]string{}}
		}
	})
	for _, child := range cmd.Commands() {
		checkFlagValues(child)
	}
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	number, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return fmt.Errorf("%q is not a decimal number", text)
	}
	return d.Value.Set(number.String())
}

type distinctLabels struct {
	pflag.Value
	given map[string]string
}

func (l distinctLabels) Set(text string) error {
	pairs := []string{text}
	if strings.Count(text, "=") > 1 { // pflag then reads a list
		var err error
		pairs, err = csv.NewReader(strings.NewReader(text)).Read()
		if err != nil {
			return err
		}
	}
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		if earlier, found := l.given[name]; found && earlier != value {
			return fmt.Errorf("%s is already given as %q, and a label has only one value", name, earlier)
		}
		l.given[name] = value
	}
	return l.Value.Set(text)
}
