package config

import "fmt"

// LocalStore is the configuration of `tidemark store`. It is a file, and not
// flags, because every user of a machine can read a command line.
type LocalStore struct {
	Listen    string `toml:"listen"`
	Dir       string `toml:"dir"`
	Bucket    string `toml:"bucket"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

// LoadLocalStore reads and checks a file.
func LoadLocalStore(path string) (LocalStore, error) {
	var s LocalStore
	err := decode(path, &s)
	if err == nil && (s.Listen == "" || s.Dir == "" || s.Bucket == "" || s.AccessKey == "" || s.SecretKey == "") {
		err = fmt.Errorf("give listen, dir, bucket, access_key and secret_key")
	}
	if err != nil {
		return LocalStore{}, fmt.Errorf("config %s: %w", path, err)
	}
	return s, nil
}

// Save writes a file that only its owner can read.
func (s LocalStore) Save(path string) error { return encode(path, s) }
