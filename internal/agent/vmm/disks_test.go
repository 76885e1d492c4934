package vmm

import "testing"

// Two of a VM's disks can have one name. A writable one outside the volume must not pass for the other.
func TestADiskOutsideDoesNotPassForItsNamesake(t *testing.T) {
	writable := blockNode{Driver: "file", File: "/one/disk"}
	readOnly := blockNode{Driver: "file", File: "/other/disk", ReadOnly: true}
	inside := func(readWrite bool) openFile { return openFile{name: "disk", readWrite: readWrite, inVolume: true} }
	outside := func(name string, readWrite bool) openFile { return openFile{name: name, readWrite: readWrite} }
	for name, c := range map[string]struct {
		other   blockNode
		open    []openFile
		refused bool
	}{
		"a read-only base outside":         {readOnly, []openFile{inside(true), outside("disk", false)}, false},
		"a link to a read-only base":       {readOnly, []openFile{inside(true), outside("base", false)}, false},
		"a read-only base inside":          {readOnly, []openFile{inside(false), outside("disk", true)}, true},
		"a link beside a read-only base":   {readOnly, []openFile{inside(false), outside("scratch", true)}, true},
		"a link beside a writable disk":    {writable, []openFile{inside(true), outside("scratch", true)}, true},
		"a second opening of the one disk": {writable, []openFile{inside(true), inside(true)}, false},
	} {
		refused := findOutside([]blockNode{writable, c.other}, c.open) != nil
		if refused != c.refused {
			t.Errorf("with %s, the refusal is %v", name, refused)
		}
	}
}
