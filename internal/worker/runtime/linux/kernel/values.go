package kernel

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func WriteValue(path string, value any) error {
	fd, err := OpenRaw(path, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	err = IgnoreInterrupts(func() error {
		_, err := unix.Write(fd, fmt.Append(nil, value))
		return err
	})
	if err != nil {
		return fmt.Errorf("write %v to %s: %w", value, path, err)
	}
	return nil
}

// ReadStart returns the start of a file, which is all of a small one.
func ReadStart(path string) (string, error) {
	var buffer [256]byte
	return ReadInto(buffer[:], path)
}

// ReadInto returns what one read gives.
func ReadInto(buffer []byte, path string) (string, error) {
	fd, err := OpenRaw(path, unix.O_RDONLY)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	size, err := unix.Read(fd, buffer)
	if err != nil {
		return "", &os.PathError{Op: "read", Path: path, Err: err}
	}
	return string(buffer[:size]), nil
}

// ReadAgain is ReadStart for a file that is kept open. It returns nothing if that is nil, or has been closed.
func ReadAgain(file *os.File) (text string) {
	_ = WithFD(file, func(fd int) error {
		var buffer [256]byte
		size, err := unix.Pread(fd, buffer[:], 0)
		text = string(buffer[:max(size, 0)])
		return err
	})
	return text
}

// ReadNumber returns the number that follows label in a small file.
func ReadNumber(path, label string) (int64, error) {
	text, err := ReadStart(path)
	if err != nil {
		return 0, err
	}
	return NumberAfter(text, label)
}

func NumberAfter(text, label string) (int64, error) {
	_, rest, _ := strings.Cut(text, label)
	number, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseInt(number, 10, 64)
}

func ReadIDs(path string) (pids []int, err error) {
	list, err := ReadAll(path)
	for text := range strings.FieldsSeq(string(list)) {
		if pid, _ := strconv.Atoi(text); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// ScanAfter reads the number that follows a label in a small file. It reports false if there is none, as when a cgroup has gone.
func ScanAfter(file *os.File, label string, number *int64) bool {
	_, rest, _ := strings.Cut(ReadAgain(file), label)
	rest = strings.TrimLeft(rest, " \t")
	if end := strings.IndexAny(rest, " \t\n"); end >= 0 {
		rest = rest[:end]
	}
	found, err := strconv.ParseInt(rest, 10, 64)
	if err == nil {
		*number = found
	}
	return err == nil
}
