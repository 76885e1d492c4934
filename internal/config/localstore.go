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
	// The hosts' key is optional. It can read layers, and do nothing else.
	//
	// It gives a reader access that cannot delete or overwrite, which is not a gain that was measured. It is off
	// because hosts get presigned URLs and need no key, and this one reads every tenant's layers. Set it for a
	// program that reads the bucket directly. No journal entry covers it; docs/how-to/security.md does.
	HostAccessKey string `toml:"host_access_key,omitempty"`
	HostSecretKey string `toml:"host_secret_key,omitempty"`
	// QuotaKiB bounds the size of all objects together. 0 is no bound.
	//
	// A bound keeps the store from filling a disk that it shares, which is not a gain that was measured. It is off
	// because uploads are refused at the bound although the disk has room. Set it on a shared disk, or to rehearse
	// a full bucket. journal/full-bucket.md says what nodes then do, and no entry is about the setting itself.
	QuotaKiB int64 `toml:"quota_kib,omitzero"`
}

// LoadLocalStore reads and checks a file.
func LoadLocalStore(path string) (LocalStore, error) {
	var s LocalStore
	err := decode(path, &s)
	if err == nil && (s.Listen == "" || s.Dir == "" || s.Bucket == "" || s.AccessKey == "" || s.SecretKey == "") {
		err = fmt.Errorf("give listen, dir, bucket, access_key and secret_key")
	}
	if err == nil && s.HostAccessKey != "" && (s.HostSecretKey == "" || s.HostAccessKey == s.AccessKey) {
		err = fmt.Errorf("host_access_key: make it differ from access_key, and give host_secret_key")
	}
	if err != nil {
		return LocalStore{}, fmt.Errorf("config %s: %w", path, err)
	}
	return s, nil
}

// Save writes a file that only its owner can read.
func (s LocalStore) Save(path string) error { return encode(path, s) }
