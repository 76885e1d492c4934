package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

// Each setting of the file, however many are added, must have a variable that sets it and no other.
func TestEverySettingHasAVariable(t *testing.T) {
	samples := map[reflect.Kind]string{reflect.String: "a", reflect.Bool: "true", reflect.Int: "7", reflect.Int64: "7", reflect.Float64: "0.5", reflect.Slice: "a,b"}
	n := Node{Stores: make([]Store, 1)}
	var visit func(table reflect.Value, prefix string)
	visit = func(table reflect.Value, prefix string) {
		for description, field := range table.Fields() {
			key, _, _ := strings.Cut(description.Tag.Get("toml"), ",")
			name := prefix + strings.ToUpper(key)
			if field.Type() == reflect.TypeFor[[]Store]() {
				field = field.Index(0)
			}
			if field.Kind() == reflect.Struct {
				visit(field, name+"_")
				continue
			}
			if field.Kind() == reflect.Pointer {
				field.Set(reflect.New(field.Type().Elem()))
				field = field.Elem()
			}
			sample := samples[field.Kind()]
			if field.Type() == reflect.TypeFor[time.Duration]() {
				sample = "7s"
			}
			wasSet := !field.IsZero()
			err := n.override(map[string]string{name: sample})
			if err != nil || wasSet || field.IsZero() {
				t.Errorf("%s=%s gave %v, with error %v", name, sample, field, err)
			}
		}
	}
	visit(reflect.ValueOf(&n).Elem(), "")
}

func TestTheEnvironmentOverridesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	text := "url = 'http://a:1'\ndir = 'd'\nshards = 2\n[[store]]\nurl = 'http://s'\nbucket = 'first'\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"SHARDS": "9", "STORE_PREFIX": "p", "STORE_2_URL": "http://t", "STORE_2_BUCKET": "second",
		"HOSTS_FENCE_AGENT_COMMAND": `["fence", "a,b"]`, "JSON": "true",
	} {
		t.Setenv(EnvironmentPrefix+name, value)
	}
	n, err := Load(path)
	stores := []Store{{URL: "http://s", Bucket: "first", Prefix: "p"}, {URL: "http://t", Bucket: "second"}}
	if err != nil || n.Shards != 9 || n.Dir != "d" || !reflect.DeepEqual(n.Stores, stores) || n.Hosts.FenceAgent.Command[1] != "a,b" {
		t.Fatalf("got %+v, %v", n, err)
	}
	if _, err := Load(path + ".mistyped"); err == nil {
		t.Error("a file that was named may be missing")
	}
	for name, value := range map[string]string{"MASTERKEY": "k", "MASTER_KEY": "", "SHARDS": "many", "STORE_0_URL": "http://u", "STORE_ACCESS_KEY": "alone"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(EnvironmentPrefix+name, value)
			if _, err := Load(path); err == nil {
				t.Error("it was accepted")
			}
		})
	}
}
