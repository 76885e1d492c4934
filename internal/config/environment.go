package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// EnvironmentPrefix begins the variables that set a node's settings. It is not just "TIDEMARK_",
// because TIDEMARK_CREDENTIAL already means the credential of whoever runs a command.
const EnvironmentPrefix = "TIDEMARK_SERVE_"

// serveFlags have variables with the same prefix, which the command reads itself.
var serveFlags = []string{"CONFIG", "JSON", "INSECURE"}

var errNoSuchSetting = errors.New("no such setting; docs/reference/configuration.md lists them")

// variablesIn returns the names, without the prefix, and the values of a node's variables.
func variablesIn(environment []string) map[string]string {
	variables := map[string]string{}
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		name, ours := strings.CutPrefix(name, EnvironmentPrefix)
		if ours && !slices.Contains(serveFlags, name) {
			variables[name] = value
		}
	}
	return variables
}

// override applies variables to the settings. A variable's name is the path of a key
// in the file, in capitals and joined by underscores, such as COLLECTOR_MARK_REST.
func (n *Node) override(variables map[string]string) error {
	for name, text := range variables {
		field, found := findField(reflect.ValueOf(n).Elem(), name)
		var err error
		switch {
		case !found:
			err = errNoSuchSetting
		// If an empty value meant "none", a mistake could start a node without its credential or
		// its master key.
		case text == "":
			err = errors.New("it is empty; give it a value, or unset it")
		default:
			err = setField(field, text)
		}
		if err != nil {
			return fmt.Errorf("%s%s: %w", EnvironmentPrefix, name, err)
		}
	}
	return nil
}

// findField returns the field of a table that a variable's name refers to.
func findField(table reflect.Value, name string) (reflect.Value, bool) {
	for i := range table.NumField() {
		key, _, _ := strings.Cut(table.Type().Field(i).Tag.Get("toml"), ",")
		key = strings.ToUpper(key)
		field := table.Field(i)
		repeated := field.Kind() == reflect.Slice && field.Type().Elem().Kind() == reflect.Struct
		if !repeated && field.Kind() != reflect.Struct {
			if key == name {
				return field, true
			}
			continue
		}
		rest, inside := strings.CutPrefix(name, key+"_")
		if !inside {
			continue
		}
		if repeated {
			field, rest = element(field, rest)
		}
		if inner, found := findField(field, rest); found {
			return inner, true
		}
	}
	return reflect.Value{}, false
}

// element returns the table of a list that a name such as "2_BUCKET" is in, and the rest
// of the name. With no number, that is the first table. The list grows if it has to.
func element(list reflect.Value, name string) (reflect.Value, string) {
	digits, rest, _ := strings.Cut(name, "_")
	number, err := strconv.Atoi(digits)
	if err != nil || number < 1 || number > ids.HashPrefixes {
		number = 1
		rest = name
	}
	for list.Len() < number {
		list.Set(reflect.Append(list, reflect.Zero(list.Type().Elem())))
	}
	return list.Index(number - 1), rest
}

// setField takes a list with commas between its items, or in JSON. It takes numbers
// and booleans as they are written in JSON, which is also how the file has them.
func setField(field reflect.Value, text string) (err error) {
	switch setting := field.Addr().Interface().(type) {
	case *string:
		*setting = text
		return nil
	case *time.Duration:
		*setting, err = time.ParseDuration(text)
		return err
	case *[]string:
		if !strings.HasPrefix(text, "[") {
			*setting = strings.Split(text, ",")
			return nil
		}
	}
	if err := json.Unmarshal([]byte(text), field.Addr().Interface()); err != nil {
		return fmt.Errorf("its value is not of type %s", field.Type())
	}
	return nil
}
