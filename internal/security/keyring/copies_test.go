package keyring

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
)

func TestASalvageNeedsTheKeyringUnderTheLastMasterKey(t *testing.T) {
	bucket := &fakeBucket{}
	retired, present := newKey(), newKey()
	file := masterFile(t, retired)
	savedDisk := func() string {
		o := newNode(t, bucket, file)
		start(t, o)
		return filepath.Dir(o.CacheFile)
	}
	before := savedDisk()
	backup := bucket.data
	setMasters(t, file, retired, present)
	during := savedDisk()
	must(t, Rotate(t.Context(), bucket, file))
	after := savedDisk()
	rotated := bucket.data

	for name, c := range map[string]struct {
		stored []byte
		file   []Key
		disks  []string
		want   Key // noMaster if the salvage is refused
		says   string
	}{
		"a disk has seen the rotation":           {backup, []Key{retired, present}, []string{before, after, during}, noMaster, "keys rotate"},
		"the wrong order, and only a stale disk": {rotated, []Key{present, retired}, []string{before}, noMaster, "present key last"},
		"the rotation may be unfinished":         {backup, []Key{retired, present}, []string{before, during}, noMaster, "keys rotate"},
		"no disk is left":                        {backup, []Key{retired, present}, nil, noMaster, "keys rotate"},
		"the file has a key that is unused":      {backup, []Key{retired, present, newKey()}, []string{after}, noMaster, "keys rotate"},
		"the file is in the wrong order":         {rotated, []Key{present, retired}, []string{after}, noMaster, "present key last"},
		"the present key is lost":                {backup, []Key{retired}, []string{after}, retired, "RETIRED"},
		"a disk has missed the rotation":         {rotated, []Key{retired, present}, []string{before, after}, present, ""},
		"the file lacks the key of a disk too":   {rotated, []Key{present}, []string{before, after}, present, ""},
	} {
		t.Run(name, func(t *testing.T) {
			bucket.data = c.stored
			salvaged, err := ReadWithCopies(t.Context(), bucket, masterFile(t, c.file...), c.disks)
			if c.want == noMaster {
				if err == nil || !strings.Contains(err.Error(), c.says) || !bytes.Equal(bucket.data, c.stored) {
					t.Fatalf("got %v, want a refusal that says %q and changes nothing", err, c.says)
				}
				return
			}
			must(t, err)
			if said := strings.Join(salvaged.Account(), "\n"); !strings.Contains(said, c.says) || (said == "") != (c.says == "") {
				t.Errorf("the account is %q, want %q", said, c.says)
			}
			must(t, salvaged.PutBack(t.Context()))
			for _, key := range []Key{retired, present} {
				if _, err := Read(t.Context(), bucket, masterFile(t, key)); (err == nil) != (key == c.want) {
					t.Errorf("master key %s gives %v, and only %s should open the keyring", masterName(key), err, masterName(c.want))
				}
			}
		})
	}
}

func TestAStaleDiskMovesNoKeyringBackToARetiredMasterKey(t *testing.T) {
	bucket := &fakeBucket{}
	retired, present := newKey(), newKey()
	file := masterFile(t, retired)
	stale := newNode(t, bucket, file)
	start(t, stale)
	setMasters(t, file, retired, present)
	must(t, Rotate(t.Context(), bucket, file))
	fresh := newNode(t, bucket, masterFile(t, present))
	start(t, fresh)

	disks := []string{filepath.Dir(stale.CacheFile), filepath.Dir(fresh.CacheFile)}
	if salvaged, err := ReadWithCopies(t.Context(), bucket, masterFile(t, present, retired), disks); err == nil {
		must(t, salvaged.PutBack(t.Context()))
	}
	if _, err := Read(t.Context(), bucket, masterFile(t, present)); err != nil {
		t.Fatalf("the present master key gives %v", err)
	}
}
