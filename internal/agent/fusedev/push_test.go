package fusedev_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

const (
	stuckServerVariable = "TIDEMARK_TEST_STUCK_SERVER"
	fileNode            = 2
	content             = "one page"
)

func TestMain(m *testing.M) {
	if dir := os.Getenv(stuckServerVariable); dir != "" {
		runStuckServer(dir)
	}
	agenttest.Main(m)
}

// oneFile has a file under every name. It calls beforeRead before each answer.
type oneFile struct {
	fuse.RawFileSystem
	beforeRead func()
}

func (oneFile) Owner(uint64) uint64 { return 0 }

func (oneFile) SpillDir() string { return os.TempDir() }

func (oneFile) AdmitSpill(int64) (func(), error) { return func() {}, nil }

func (oneFile) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	out.NodeId = fileNode
	out.Attr = fuse.Attr{Ino: fileNode, Mode: fuse.S_IFREG | 0o444, Nlink: 1, Size: uint64(len(content))}
	out.SetAttrTimeout(time.Hour)
	return fuse.OK
}

func (oneFile) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: fuse.S_IFDIR | 0o755, Nlink: 1}
	return fuse.OK
}

func (f oneFile) Read(<-chan struct{}, *fuse.ReadIn, []byte) (fuse.ReadResult, fuse.Status) {
	f.beforeRead()
	return fuse.ReadResultData([]byte(content)), fuse.OK
}

// runStuckServer takes a lock, never answers a read, and pushes the page that is being read.
func runStuckServer(dir string) {
	const device = 3
	lock, err := dirs.Lock(dir, "")
	if err != nil {
		panic(err)
	}
	defer lock.Close()
	pusher, err := fusedev.NewPusher(device)
	if err != nil {
		panic(err)
	}
	var server *fusedev.Server
	reading := make(chan bool)
	server, err = fusedev.Serve(device, oneFile{fuse.NewDefaultRawFileSystem(), func() {
		reading <- true
		select {}
	}}, fusedev.Resend(device))
	if err != nil {
		panic(err)
	}
	<-reading
	time.AfterFunc(200*time.Millisecond, func() { fmt.Println(server.Resends()) })
	panic(fmt.Sprint("the push did not wait for the read: ", pusher.Push(fileNode, "", fusedev.Pages{Data: []byte(content)})))
}

func TestAServerThatIsKilledInAPushKeepsNoLock(t *testing.T) {
	agenttest.NeedFUSE(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	mount := t.TempDir()
	state := t.TempDir()
	device, err := fusedev.Mount(mount)
	check(err)
	defer device.Close()
	defer func() { check(syscall.Unmount(mount, syscall.MNT_FORCE|syscall.MNT_DETACH)) }()
	stuck := exec.Command(os.Args[0])
	stuck.Env = append(os.Environ(), stuckServerVariable+"="+state)
	stuck.ExtraFiles = []*os.File{device}
	stuck.Stderr = os.Stderr
	report, err := stuck.StdoutPipe()
	check(err)
	check(stuck.Start())
	read := make(chan string)
	go func() {
		output, _ := exec.Command("cat", filepath.Join(mount, "file")).CombinedOutput()
		read <- string(output)
	}()
	resends, err := bufio.NewReader(report).ReadString('\n')
	check(err)
	check(stuck.Process.Kill())
	if resends != "true\n" {
		t.Skip("this kernel cannot resend FUSE requests")
	}

	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		lock, err := dirs.Lock(state, "")
		if err == nil {
			lock.Close()
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the dead server still has its lock, so the next one could never start")
		}
	}
	_, err = fusedev.Serve(int(device.Fd()), oneFile{fuse.NewDefaultRawFileSystem(), func() {}}, fusedev.Resend(int(device.Fd())))
	check(err)
	if got := <-read; got != content {
		t.Fatalf("the reader got %q", got)
	}
	_ = stuck.Wait() // it can exit at last
}
