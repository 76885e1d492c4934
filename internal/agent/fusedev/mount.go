// Package fusedev works with the kernel's FUSE device in such a way that the process which serves a
// mount can be killed and replaced.
//
// The mount lives for as long as any process has its descriptor open. go-fuse decodes the requests
// and encodes the replies. Reading and writing the device is done here, because go-fuse's own
// server expects to see the mount from its start to its end. journal/surviving-the-agent.md has the
// reasons.
package fusedev

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const devicePath = "/dev/fuse"

// Type is the file system's type in the table of mounts.
const Type = "fuse.tidemark"

// maxTransfer is the most bytes that one request reads or writes.
const maxTransfer = 1 << 20

// options are told to the kernel once, when the file system is mounted. There is
// no request timeout among them, because one would end the whole mount.
func options() *fuse.MountOptions {
	return &fuse.MountOptions{
		Name:     "tidemark",
		MaxWrite: maxTransfer,
		// A page fault must read only its own page. The neighbouring pages are often in other
		// layers, and the VM would wait for all of them.
		MaxReadAhead: os.Getpagesize(),
		// Each stalled page fault counts against this limit. If it were reached, every volume would
		// stop.
		MaxBackground:       math.MaxUint16,
		CongestionThreshold: math.MaxUint16,
		// The kernel must never drop cached pages because a file's times look different.
		ExplicitDataCacheControl: true,
		DisableReadDirPlus:       true,
		DisableXAttrs:            true,
		ExtraCapabilities:        fuse.CAP_ASYNC_DIO | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities:     fuse.CAP_PASSTHROUGH,
	}
}

func openDevice() (fd int, err error) {
	fd, err = unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("the agent needs FUSE, and cannot open %s: %w; run `modprobe fuse`, or give the container that device. "+
			"Without FUSE, use push, restore and attach", devicePath, err)
	}
	return fd, nil
}

// CheckDevice returns an error if this process cannot open the FUSE device.
func CheckDevice() error {
	fd, err := openDevice()
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// Mount mounts a file system at dir and returns its device. Any process that uses the mount blocks
// until a Server answers.
func Mount(dir string) (*os.File, error) {
	fd, err := openDevice()
	if err != nil {
		return nil, err
	}
	device := os.NewFile(uintptr(fd), devicePath)
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,allow_other,default_permissions",
		fd, unix.S_IFDIR, os.Geteuid(), os.Getegid(), maxTransfer)
	err = unix.Mount("tidemark", dir, Type, unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, data)
	if err != nil {
		device.Close()
		return nil, fmt.Errorf("cannot mount FUSE at %s: %w; the agent needs a working %s, and root or CAP_SYS_ADMIN", dir, err, devicePath)
	}
	err = answerInit(fd)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting FUSE: %w", err), device.Close(), unix.Unmount(dir, unix.MNT_DETACH))
	}
	return device, nil
}

// answerInit answers the kernel's first request, FUSE_INIT, which negotiates the options.
func answerInit(fd int) error {
	request := make([]byte, requestBufferSize)
	n, err := unix.Read(fd, request)
	if err != nil {
		return err
	}
	reply := make([]byte, smallReplySize)
	protocol := fuse.NewProtocolServer(fuse.NewDefaultRawFileSystem(), options())
	n, status := protocol.HandleRequest([][]byte{request[:n]}, [][]byte{reply})
	if !status.Ok() {
		return unix.Errno(status)
	}
	_, err = unix.Write(fd, reply[:n])
	return err
}

// Connected reports whether a device still belongs to a mount. That ends when the
// last copy of the mount is unmounted, bind mounts included.
func Connected(device *os.File) bool {
	conn, err := device.SyscallConn()
	if err != nil {
		return false
	}
	fds := []unix.PollFd{{}}
	err = conn.Control(func(fd uintptr) {
		fds[0].Fd = int32(fd)
		_, _ = unix.Poll(fds, 0) // if it fails, no event is set
	})
	return err == nil && fds[0].Revents&unix.POLLERR == 0
}

// ForcedTimeout returns the name of a setting with which the kernel gives every FUSE
// mount a request timeout, or "" if none is set.
func ForcedTimeout() string {
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		value, err := os.ReadFile("/proc/sys/fs/fuse/" + name)
		if err == nil && string(value) != "0\n" {
			return "fs.fuse." + name
		}
	}
	return ""
}
