package linux

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A setting is a value for a cgroup's file. An optional one is skipped if the kernel lacks the file.
// A costly one is skipped if the file has that value, since writing it walks every cgroup of the host.
type setting struct {
	file     string
	value    any
	optional bool
	costly   bool
}

func apply(dir string, settings ...setting) error {
	for _, s := range settings {
		if s.costly {
			if now, _ := readStart(dir + "/" + s.file); now == fmt.Sprintln(s.value) {
				continue
			}
		}
		if err := writeValue(dir+"/"+s.file, s.value); err != nil && !(s.optional && errors.Is(err, unix.ENOENT)) {
			return err
		}
	}
	return nil
}

func writeValue(path string, value any) error {
	fd, err := openRaw(path, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	err = ignoreInterrupts(func() error {
		_, err := unix.Write(fd, fmt.Append(nil, value))
		return err
	})
	if err != nil {
		return fmt.Errorf("write %v to %s: %w", value, path, err)
	}
	return nil
}

// readStart returns the start of a file, which is all of a small one.
func readStart(path string) (string, error) {
	fd, err := openRaw(path, unix.O_RDONLY)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	var buffer [256]byte
	size, err := unix.Read(fd, buffer[:])
	if err != nil {
		return "", &os.PathError{Op: "read", Path: path, Err: err}
	}
	return string(buffer[:size]), nil
}

// readNumber returns the number that follows label in a small file.
func readNumber(path, label string) (int64, error) {
	text, err := readStart(path)
	if err != nil {
		return 0, err
	}
	return numberAfter(text, label)
}

func numberAfter(text, label string) (int64, error) {
	_, rest, _ := strings.Cut(text, label)
	number, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseInt(number, 10, 64)
}

func ignoreInterrupts(f func() error) error {
	for {
		if err := f(); err != unix.EINTR {
			return err
		}
	}
}
