package firecracker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A Config describes a VM as Firecracker's --config-file does, but without the size of its memory.
type Config map[string]any

// idFields has the field that names each device of a list, by the list's key.
var idFields = map[string]string{"drives": "drive_id", "network-interfaces": "iface_id", "pmem": "id"}

// hostFields are those that name something on the host. A saved VM has their values, and Firecracker opens what they name.
var hostFields = []string{"path_on_host", "socket", "uds_path", "host_dev_name"}

type put struct {
	path string
	body map[string]any
}

// Check returns an error if a Config cannot be turned into requests. Firecracker checks the rest.
func (c Config) Check() error {
	_, err := c.requests(0)
	return err
}

func (c Config) requests(memoryBytes int64) ([]put, error) {
	machine := map[string]any{"vcpu_count": 1}
	puts := []put{{"/machine-config", machine}}
	for _, key := range slices.Sorted(maps.Keys(c)) {
		devices := tablesIn(c[key])
		table, isTable := c[key].(map[string]any)
		switch {
		case isTable && key == "machine-config":
			maps.Copy(machine, table)
		case isTable && idFields[key] == "":
			puts = append(puts, put{"/" + url.PathEscape(key), table})
		case devices != nil && idFields[key] != "":
			for _, device := range devices {
				id, _ := device[idFields[key]].(string)
				if id == "" {
					return nil, fmt.Errorf("config.%s: give each its %s", key, idFields[key])
				}
				puts = append(puts, put{"/" + key + "/" + url.PathEscape(id), device})
			}
		default:
			return nil, fmt.Errorf("config.%s: give a table, or for drives, pmem and network-interfaces a list of tables", key)
		}
	}
	if machine["mem_size_mib"] != nil || machine["track_dirty_pages"] != nil {
		return nil, errors.New("config.machine-config: the agent sets mem_size_mib and track_dirty_pages itself")
	}
	pluggable, _ := c["memory-hotplug"].(map[string]any)
	pluggableMiB, _ := pluggable["total_size_mib"].(int64)
	machine["mem_size_mib"], machine["track_dirty_pages"] = memoryBytes>>20-pluggableMiB, true
	return append(puts, put{"/actions", map[string]any{"action_type": "InstanceStart"}}), nil
}

// tablesIn returns the tables of a list, as either TOML or JSON decodes one.
func tablesIn(value any) []map[string]any {
	tables, _ := value.([]map[string]any)
	list, _ := value.([]any)
	for _, element := range list {
		table, _ := element.(map[string]any)
		tables = append(tables, table)
	}
	return tables
}

// hostNames lists what a Config names on the host.
func (c Config) hostNames() []string {
	var names []string
	for _, value := range c {
		table, _ := value.(map[string]any)
		for _, device := range append(tablesIn(value), table) {
			for _, field := range hostFields {
				if name, _ := device[field].(string); name != "" {
					names = append(names, fmt.Sprintf("%s %q", field, name))
				}
			}
		}
	}
	return names
}

// checkLoaded refuses a VM that uses anything on the host which a Config does not name. A snapshot's author chooses what its state names.
func (p process) checkLoaded(ctx context.Context, allowed Config) error {
	var loaded Config
	if err := p.call(ctx, http.MethodGet, "/vm/config", nil, &loaded); err != nil {
		return err
	}
	for _, name := range loaded.hostNames() {
		if !slices.Contains(allowed.hostNames(), name) {
			return api.Errorf(api.DoesNotFit, "the saved VM has the %.200s, and this machine has not", name)
		}
	}
	return nil
}

// boot describes a VM to a Firecracker that has none, and starts it. Each request can be repeated until then.
func (p process) boot(ctx context.Context, v *volume.Volume, c Config) error {
	puts, err := c.requests(v.Mapped().Size())
	if err != nil {
		return err
	}
	for _, request := range puts {
		if err := p.call(ctx, http.MethodPut, request.path, request.body, nil); err != nil {
			return err
		}
	}
	return nil
}
