package image

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/image/ext4"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

var seeds = flag.Int("seeds", 4, "how many random images to unpack")

type (
	member  = imagetest.Member
	members = []member
)

var file = imagetest.File

func dir(name string) member          { return imagetest.Other(tar.TypeDir, name, "") }
func symlink(name, to string) member  { return imagetest.Other(tar.TypeSymlink, name, to) }
func hardLink(name, to string) member { return imagetest.Other(tar.TypeLink, name, to) }

func with(m member, change func(*member)) member {
	change(&m)
	return m
}

func withXattrs(m member, pairs ...string) member {
	m.PAXRecords = map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		m.PAXRecords["SCHILY.xattr."+pair[0]] = pair[1]
	}
	return m
}

func device(kind byte, name string, major, minor int64) member {
	return with(imagetest.Other(kind, name, ""), func(m *member) { m.Devmajor, m.Devminor = major, minor })
}

func many(n int, one func(name string) member) (all members) {
	for i := range n {
		all = append(all, one(fmt.Sprint(i)))
	}
	return all
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unpackSource returns the path of an image's disk.
func unpackSource(t testing.TB, from *api.ImageSource, size int64) (string, error) {
	m, err := Open(t.Context(), from, nil)
	if err != nil {
		return "", err
	}
	f, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	check(t, err)
	defer f.Close()
	check(t, f.Truncate(size))
	d, err := m.NewDisk(f, size, 4<<20)
	for err == nil && d.Layers() < len(m.Layers) {
		err = d.AddLayer(t.Context(), func(int64) {})
	}
	if end, _ := f.Seek(0, io.SeekEnd); end != size {
		t.Fatalf("the disk has grown to %d bytes", end)
	}
	return f.Name(), err
}

func unpackLayers(t testing.TB, size int64, layers ...members) (string, error) {
	var archives [][]byte
	for _, l := range layers {
		archives = append(archives, imagetest.Tar(t, l...))
	}
	return unpackSource(t, &api.ImageSource{Source: imagetest.NewLayout(t, archives...).Source()}, size)
}

// A tree is a second way to unpack layers. It applies each layer's whiteouts first, and follows no symbolic link.
type tree map[string]*member

func flatten(layers ...members) tree {
	implied := func(mode int64) *member {
		return &member{Header: tar.Header{Typeflag: tar.TypeDir, Mode: mode, ModTime: time.Unix(0, 0)}}
	}
	all := tree{"/": implied(0o755)}
	removeBelow := func(dir string) {
		if all[dir] != nil && all[dir].Typeflag == tar.TypeDir {
			maps.DeleteFunc(all, func(p string, _ *member) bool {
				return p != dir && strings.HasPrefix(p, strings.TrimSuffix(dir, "/")+"/")
			})
		}
	}
	for _, l := range layers {
		for _, m := range l {
			parent, name := path.Split("/" + m.Name)
			if name == ".wh..wh..opq" {
				removeBelow(path.Clean(parent))
			} else if hidden, is := strings.CutPrefix(name, ".wh."); is {
				removeBelow(path.Join(parent, hidden))
				delete(all, path.Join(parent, hidden))
			}
		}
		for _, m := range l {
			p := path.Clean("/" + m.Name)
			if p == "/" || strings.Contains(p, "/.wh.") {
				continue
			}
			for above := path.Dir(p); all[above] == nil; above = path.Dir(above) {
				all[above] = implied(0o755)
			}
			if m.Typeflag != tar.TypeDir {
				removeBelow(p)
			}
			if m.Typeflag == tar.TypeLink {
				all[p] = all[path.Clean("/"+m.Linkname)]
				all[p].Mode, all[p].Uid, all[p].Gid, all[p].ModTime = m.Mode, m.Uid, m.Gid, m.ModTime
			} else {
				all[p] = &m
			}
		}
	}
	all["/lost+found"] = cmp.Or(all["/lost+found"], implied(0o700))
	return all
}

func (all tree) describe() map[string]string {
	described := map[string]string{}
	firstNames := map[*member]string{}
	for _, p := range slices.Sorted(maps.Keys(all)) {
		m := all[p]
		firstNames[m] = cmp.Or(firstNames[m], p)
		xattrs := maps.Clone(m.PAXRecords)
		maps.DeleteFunc(xattrs, func(key, _ string) bool { return !strings.HasPrefix(key, "SCHILY.xattr.") })
		described[p] = fmt.Sprintf("%c %o %d:%d time %d.%d device %d:%d to %q data %.6x inode %q %q", m.Typeflag, m.Mode, m.Uid, m.Gid,
			m.ModTime.Unix(), m.ModTime.Nanosecond(), m.Devmajor, m.Devminor, m.Linkname, sha256.Sum256([]byte(m.Data)), firstNames[m], xattrs)
	}
	return described
}

// inMount runs a script in a disk that Linux has mounted.
func inMount(t *testing.T, disk, options, script string) []byte {
	t.Helper()
	if _, err := os.Stat("/dev/loop-control"); err != nil || exec.Command("unshare", "-m", "true").Run() != nil {
		testreport.CannotRun(t, "mounting a disk needs root and loop devices")
	}
	cmd := exec.Command("unshare", "-m", "sh", "-ec", `mount -t ext4 -o loop,$2 "$0" "$1"; (cd "$1"; `+script+`); umount "$1"`, disk, t.TempDir(), options)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	check(t, err)
	return out
}

// wantTree checks a disk with e2fsck, and reads all of it through Linux and GNU tar.
func wantTree(t *testing.T, disk string, wanted tree) {
	t.Helper()
	imagetest.Fsck(t, disk)
	var found members
	r := tar.NewReader(bytes.NewReader(inMount(t, disk, "ro", "tar c --format=pax --numeric-owner --xattrs --xattrs-include='*' .")))
	for h, err := r.Next(); err != io.EOF; h, err = r.Next() {
		check(t, err)
		data, err := io.ReadAll(r)
		check(t, err)
		found = append(found, member{Header: *h, Data: string(data)})
	}
	got, want := flatten(found).describe(), wanted.describe()
	both := maps.Clone(got)
	maps.Copy(both, want)
	for p := range both {
		if got[p] != want[p] {
			t.Errorf("%.100s is\n%.400s, want\n%.400s", p, got[p], want[p])
		}
	}
}

func noise(seed uint64, n int) string {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(data)
	return string(data)
}

func TestEveryKindOfFile(t *testing.T) {
	const (
		noID       = "\xff\xff\xff\xff"
		acl        = "\x02\x00\x00\x00\x01\x00\x07\x00" + noID + "\x02\x00\x05\x00\xe8\x03\x00\x00\x04\x00\x05\x00" + noID + "\x10\x00\x07\x00" + noID + "\x20\x00\x07\x00" + noID
		capability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	)
	layers := []members{slices.Concat(members{
		with(dir("./"), func(m *member) { m.Mode = 0o1775 }),
		with(file("bin/su", "su"), func(m *member) { m.Mode, m.Uid, m.Gid = 0o6711, 4_000_000_000, 70_000 }),
		with(file("old", ""), func(m *member) { m.ModTime = time.Unix(-86400, 0) }),
		with(file("/future", "x"), func(m *member) { m.ModTime = time.Unix(5e9, 123456789) }),
		file("caf\xe9 \n"+strings.Repeat("n", 249), noise(1, 4097)),
		withXattrs(file("bin/ping", "ping"), "security.capability", capability, "user.b", "\x00\x01", "user.aa", noise(2, 3001), "trusted.x", "y"),
		withXattrs(dir("shared"), "system.posix_acl_access", acl, "system.posix_acl_default", acl),
		withXattrs(dir("relabelled"), "user.gone", "soon"),
		withXattrs(symlink("short", strings.Repeat("s", 59)), "trusted.x", "y"), symlink("long", strings.Repeat("l", 60)),
		symlink("longest", strings.Repeat("ab/", 1365)),
		device(tar.TypeChar, "dev/null", 1, 3), device(tar.TypeBlock, "dev/large", 4095, 1<<20-2), device(tar.TypeFifo, "dev/fifo", 0, 0),
		file("first", "linked"), hardLink("second", "first"), hardLink("third", "/second"), hardLink("fourth", "./first"), hardLink("third", "third"),
		file("was-file", "1"), file("was-dir/a/b", "2"), file("opaque/lower", "3"), file("opaque/both/lower", "4"), file("hidden/a/secret", "hunter2"),
	}, many(300, func(n string) member { return file("wide/"+strings.Repeat("w", 200)+n, n) })), {
		file("first", "replaced"), file(".wh.second", ""), hardLink("fifth", "third"), dir("relabelled"), dir("was-file"), file("was-dir", "5"),
		file("opaque/both/early", "6"), file("opaque/.wh..wh..opq", ""), file("opaque/late", "7"),
		file(".wh.hidden", ""), file("own", "8"), file(".wh.own", ""), file("nowhere/.wh.nothing", ""), file("was-dir/.wh.a", ""),
	}}
	disk, err := unpackLayers(t, 16<<20, layers...)
	check(t, err)
	if raw, err := os.ReadFile(disk); err != nil || bytes.Contains(raw, []byte("hunter2")) {
		t.Error("a deleted file can still be read from the disk", err)
	}
	wantTree(t, disk, flatten(layers...))

	inMount(t, disk, "rw", `mkdir new; (cd new; seq -f %0100g 300 | xargs touch); head -c 3M /dev/urandom >> first; rm -r wide/*1 bin; mv shared new`)
	imagetest.Fsck(t, disk)
}

func TestLinksInPathsStayInsideTheDisk(t *testing.T) {
	outside := t.TempDir()
	links := members{symlink("absolute", outside), symlink("a/up", "../../../.."), symlink("lib", "usr/lib")}
	disk, err := unpackLayers(t, 16<<20,
		members{file("lib/libc", "old"), file("usr/lib/libc", "new"), file("usr/lib/libm", "m")},
		append(links, file("lib/.wh.libc", ""), file("absolute/x", "1"), file("a/up/y", "2"), hardLink("z", "a/up/lib/libc"), file("/../w", "3")),
		members{file("lib/.wh.libm", ""), file("a/.wh...", ""), file("a/.wh..", ""), file("a/.wh.", "")})
	check(t, err)
	if left, err := os.ReadDir(outside); err != nil || len(left) > 0 {
		t.Error("the image has written outside its disk:", left, err)
	}
	wantTree(t, disk, flatten(links, members{file("usr/lib/libc", "new"), hardLink("z", "usr/lib/libc"), file(outside+"/x", "1"), file("y", "2"), file("w", "3")}))
}

// The large file needs an extent tree of two levels, and the small ones need numbers that were freed.
func TestFreedSpaceIsUsedAgain(t *testing.T) {
	var first, second members
	for i := range 2030 {
		first = append(first, withXattrs(dir(fmt.Sprint("d", i)), "user.block", "x"))
		second = append(second, dir(fmt.Sprint("d", i)))
	}
	layers := []members{first, append(second, file("large", noise(1, 19<<20))), many(50, func(n string) member { return file("again", n) })}
	disk, err := unpackLayers(t, 32<<20, layers...)
	check(t, err)
	wantTree(t, disk, flatten(layers...))
}

func TestSizes(t *testing.T) {
	for _, size := range []int64{ext4.MinSize + 4096, 128 << 20, 128<<20 + 4096, 132 << 20, 1<<30 + 5<<20 + 4096, 17 << 30} {
		disk, err := unpackLayers(t, size, members{file("a", "b")})
		check(t, err)
		imagetest.Fsck(t, disk)
	}
}

func TestRandomImages(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		var layers []members
		for range 8 {
			layers = append(layers, randomLayer(r, layers))
		}
		disk, err := unpackLayers(t, 16<<20, layers...)
		check(t, err)
		wantTree(t, disk, flatten(layers...))
	}
}

// randomLayer lists every directory that it uses, as real layers do, and puts its whiteouts anywhere.
func randomLayer(r *rand.Rand, lower []members) (l members) {
	name := func() string { return string(rune('a' + r.IntN(5))) }
	var files, dirs []string
	var fill func(parent string)
	fill = func(parent string) {
		dirs = append(dirs, parent)
		for _, i := range r.Perm(5)[:1+r.IntN(3)] {
			p := parent + string(rune('a'+i))
			m := file(p, noise(r.Uint64(), r.IntN(3)*r.IntN(20_000)))
			switch kind := r.IntN(8); {
			case kind < 5 && len(parent) < 6:
				m = withXattrs(dir(p), "user."+name(), name())
				defer fill(p + "/")
			case kind == 5:
				m = symlink(p, name())
			case kind == 6 && files != nil:
				m = hardLink(p, files[r.IntN(len(files))])
			default:
				files = append(files, p)
			}
			m.Uid = len(lower)
			l = append(l, m)
		}
	}
	fill("")
	for range r.IntN(len(dirs) + 1) {
		marker := ".wh." + name()
		if r.IntN(5) == 0 {
			marker = ".wh..wh..opq"
		}
		parent := dirs[r.IntN(len(dirs))]
		after := slices.IndexFunc(l, func(m member) bool { return m.Name+"/" == parent }) + 1
		l = slices.Insert(l, after+r.IntN(len(l)-after+1), file(parent+marker, ""))
	}
	return l
}

func TestBadLayersAreRefused(t *testing.T) {
	mebibyte := strings.Repeat("x", 1<<20)
	for name, c := range map[string]struct {
		want  error
		layer members
	}{
		"a path out":            {api.InvalidArgument, members{file("a/../../x", "")}},
		"a link out":            {api.InvalidArgument, members{hardLink("x", "../y")}},
		"a link to the host":    {api.InvalidArgument, members{hardLink("x", os.Args[0])}},
		"a linked directory":    {api.InvalidArgument, members{dir("d"), hardLink("d/x", "d")}},
		"a link over its file":  {api.InvalidArgument, members{file("d/x", ""), hardLink("d", "d/x")}},
		"a circle":              {api.InvalidArgument, members{symlink("a", "b"), symlink("b", "a"), file("a/x", "")}},
		"a file in a file":      {api.InvalidArgument, members{file("a", ""), file("a/x", "")}},
		"a file as the root":    {api.InvalidArgument, members{symlink(".", "x")}},
		"a long name":           {api.InvalidArgument, members{file(strings.Repeat("n", 256), "")}},
		"an empty link":         {api.InvalidArgument, members{symlink("a", "")}},
		"a negative owner":      {api.InvalidArgument, members{with(file("a", ""), func(m *member) { m.Uid = -2 })}},
		"an unknown type":       {api.InvalidArgument, members{imagetest.Other('Z', "a", "")}},
		"a large device":        {api.InvalidArgument, members{device(tar.TypeChar, "a", 4096, 0)}},
		"large attributes":      {api.InvalidArgument, members{withXattrs(file("a", ""), "user.a", mebibyte[:4050])}},
		"a malformed list":      {api.InvalidArgument, members{withXattrs(file("a", ""), "system.posix_acl_access", "x")}},
		"too many bytes":        {api.DoesNotFit, many(12, func(n string) member { return file(n, mebibyte) })},
		"too many files":        {api.DoesNotFit, many(1024, func(n string) member { return file(n, "") })},
		"too much for the host": {ext4.ErrMemory, many(1100, func(string) member { return symlink("a", mebibyte[:4000]) })},
	} {
		if _, err := unpackLayers(t, 16<<20, c.layer); !errors.Is(err, c.want) {
			t.Errorf("%s: got %.200v, want %v", name, err, c.want)
		}
	}
}

func TestLinksCannotNestDirectoriesWithoutEnd(t *testing.T) {
	_, err := unpackLayers(t, 64<<20, members{symlink("l", strings.Repeat("d/", 2000)), file("l/"+strings.Repeat("d/", 99)+"x", "")})
	if !errors.Is(err, ext4.ErrUnsupported) {
		t.Fatal(err)
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// A fenced disk keeps nothing, and fails the test for a write beyond its end.
type fenced struct{ testing.TB }

func (f fenced) WriteAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > ext4.MinSize {
		f.Fatal("a write at", offset)
	}
	return len(p), nil
}

func fencedDisk(t testing.TB) *Disk {
	d, err := (&Image{Layers: make([]Layer, 1)}).NewDisk(fenced{t}, ext4.MinSize, 4<<20)
	check(t, err)
	return d
}

func TestALayerThatNeverEndsIsRefused(t *testing.T) {
	if err := fencedDisk(t).unpack(endless{}); !errors.Is(err, errExpansion) {
		t.Fatal(err)
	}
}

// FuzzMembers reads lines of a type, a name and a link, since a tar header's checksum would stop most changes. An empty line begins a layer.
func FuzzMembers(f *testing.F) {
	f.Add("5a\n0a/b x\n2l a/..\n1l/h a/b\n\n0l/a/.wh..wh..opq\n0.wh.l\n5h\n3d\n0.wh.lost+found")
	f.Fuzz(func(t *testing.T, script string) {
		d := fencedDisk(t)
		d.layer++
		for line := range strings.SplitSeq(script+"\n", "\n") {
			var err error
			if line == "" {
				d.layer++
				err = d.Flush()
			} else {
				name, link, _ := strings.Cut(line[1:], " ")
				err = d.apply(&tar.Header{Typeflag: line[0], Name: name, Linkname: link, Size: int64(len(link)) << 19}, endless{})
			}
			if err != nil {
				return
			}
		}
	})
}
