package image

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/waits"
)

// A Spool keeps a plain copy of an archive that is compressed or comes through a pipe, because members are read out of order.
type Spool struct {
	// NewFile makes a temporary file, which must stay open while the image is in use.
	NewFile  func() (*os.File, error)
	MaxBytes int64
}

// archive reads the file in place if it can, or if s is nil.
func (s *Spool) archive(ctx context.Context, name string) (bundle, error) {
	if s == nil {
		return archive(name), nil
	}
	file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if !needsSpool(file) {
		return archive(name), nil
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	if err := awaitWriter(file); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	copied, size, err := s.copy(file)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return func(name string) (io.ReadCloser, int64, error) {
		member, size, err := findMember(io.NewSectionReader(copied, 0, size), name)
		return io.NopCloser(member), size, err
	}, nil
}

// awaitWriter waits until a file has bytes, or its writer has gone. A named pipe reads as empty before its writer comes.
func awaitWriter(file *os.File) error {
	defer waits.Begin(waitedFor).End()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(fd uintptr) bool {
		for {
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
				return ready != 0
			}
		}
	})
}

func needsSpool(file *os.File) bool {
	if info, err := file.Stat(); err == nil && info.Mode().Type() == fs.ModeNamedPipe {
		return true
	}
	var magic [4]byte
	_, _ = file.ReadAt(magic[:], 0) // reading it in place reports the error
	return isGzip(magic[:]) || isZstd(magic[:])
}

func (s *Spool) copy(from io.Reader) (*os.File, int64, error) {
	plain, err := decompress(from)
	if err != nil {
		return nil, 0, err
	}
	defer plain.Close()
	copied, err := s.NewFile()
	if err != nil {
		return nil, 0, err
	}
	size, err := io.Copy(copied, io.LimitReader(plain, s.MaxBytes+1))
	switch {
	case size > s.MaxBytes:
		return nil, 0, invalid("the archive has more than %d bytes; give it as a plain tar file, or ask for a larger disk", s.MaxBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, 0, errCutShort
	}
	return copied, size, err
}
