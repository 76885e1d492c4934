package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkFlagValues changes how the flags of a command and of those below it are read. By itself,
// pflag takes 010 for eight, keeps only the last value of a label that is given twice, and reads only
// the first line of a list.
func checkFlagValues(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimal{flag.Value}
		case "stringToString":
			flag.Value = distinctLabels{flag.Value, map[string]string{}}
		case "stringSlice":
			flag.Value = wholeList{flag.Value, flag.Value.(pflag.SliceValue)}
			flag.DefValue = strings.Trim(flag.DefValue, "[]") // or the help would show an empty default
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
	if strings.Contains(text, "\r") { // the CSV reader drops one at the end of a line
		return errors.New("it has a carriage return; if it comes from a file, convert the file's line endings")
	}
	pairs := []string{text}
	isQuoted := strings.HasPrefix(text, `"`)
	if isQuoted || strings.Count(text, "=") > 1 {
		var err error
		pairs, err = readList(text)
		if err != nil {
			return err
		}
	}
	for _, pair := range pairs {
		name, value, isPair := strings.Cut(pair, "=")
		if !isPair {
			return fmt.Errorf("%s must be formatted as NAME=VALUE", pair)
		}
		if earlier, found := l.given[name]; found && earlier != value {
			return fmt.Errorf("%s is already given as %q, and a label has only one value", name, earlier)
		}
		l.given[name] = value
		// pflag cuts the quotes off the end of a single pair, but not of one in a list.
		quoted := `"` + strings.ReplaceAll(pair, `"`, `""`) + `"`
		if err := l.Value.Set(quoted + "," + quoted); err != nil {
			return err
		}
	}
	return nil
}

type wholeList struct {
	pflag.Value
	pflag.SliceValue
}

func (l wholeList) Set(text string) error {
	if _, err := readList(text); err != nil {
		return err
	}
	return l.Value.Set(text)
}

// readList reads values that are separated by commas, and refuses a second line.
func readList(text string) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.FieldsPerRecord = -1
	lines, err := reader.ReadAll()
	if err != nil || len(lines) == 0 {
		return nil, err
	}
	if len(lines) > 1 || strings.Trim(text, "\n") != text { // the reader skips empty lines
		return nil, errors.New("it has several lines; repeat the flag for each")
	}
	return lines[0], nil
}
