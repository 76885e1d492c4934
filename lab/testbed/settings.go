package testbed

import (
	"os"
	"reflect"

	"github.com/BurntSushi/toml"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// WithNodesOf makes a cluster's nodes run another program, which may be older.
func WithNodesOf(program string, o local.Options) local.Options {
	o.NodeBinary = func(config.Node) string { return program }
	o.SaveNode = SaveWithoutDefaults
	return o
}

// SaveWithoutDefaults leaves out the settings that have their default values, because the
// previous version would refuse a file that names a newer setting.
func SaveWithoutDefaults(c config.Node, path string) error {
	settings, err := asTable(c)
	if err != nil {
		return err
	}
	defaults, err := asTable(config.Default())
	if err != nil {
		return err
	}
	delete(defaults, "shards") // Without it, a new repository would get many more.
	removeDefaults(settings, defaults)
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func asTable(c config.Node) (table map[string]any, err error) {
	text, err := toml.Marshal(c)
	if err != nil {
		return nil, err
	}
	err = toml.Unmarshal(text, &table)
	return table, err
}

func removeDefaults(settings, defaults map[string]any) {
	for key, value := range settings {
		table, isTable := value.(map[string]any)
		if reflect.DeepEqual(value, defaults[key]) {
			delete(settings, key)
		} else if isTable {
			tableDefaults, _ := defaults[key].(map[string]any)
			removeDefaults(table, tableDefaults)
		}
	}
}
