// Package payload is the program that benchmarks run in every sandbox. It makes a nonce, reports
// its start and end to an observer outside the system, and writes bytes that anyone can recompute.
// program/payload.c is the real one, and Twin stands in for it in the simulated runtime.
//
// On stderr it writes one line: the nonce, and how many words of each block are zero. On stdout it
// writes blocks of 32 words from a generator seeded by the nonce and the key.
package payload

import (
	"bytes"
	"embed"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/swarmbox/swarmbox/internal/process/cprogram"
)

const (
	// Root is the name under which workers are given the payload's root directory.
	Root = "payload"
	// Path is where the program is in that root.
	Path = "/payload"
	// MaxKeyBytes bounds a key, and an ID too.
	MaxKeyBytes = 48

	blockWords = 32
	lineBytes  = 20

	optionDescendant = 1
	optionSpin       = 2
	holdMiBShift     = 8
	optionRead       = 4
)

//go:generate go run generate.go

var (
	//go:embed program/payload.c
	sources embed.FS
	//go:embed all:built
	built embed.FS
)

// Program is the real payload.
var Program = cprogram.Program{
	Name: "payload", Sources: sources, Built: built,
	Flags: []string{
		"-O2", "-s", "-static", "-no-pie", "-fno-pie", "-nostdlib", "-ffreestanding", "-fno-stack-protector",
		"-fno-asynchronous-unwind-tables", "-Wl,-z,noseparate-code,-z,norelro,-z,noexecstack,--build-id=none",
	},
}

// Build puts the program at path.
func Build(path string) error {
	scratch, err := os.MkdirTemp("", "swarmbox-payload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	program, err := Program.Executable(scratch)
	if err != nil {
		return err
	}
	// A child that was forked meanwhile would hold it open for writing, and nobody could run it.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return renameio.WriteFile(path, program, 0o755, renameio.WithTempDir(filepath.Dir(path)))
}

// Spec is what one payload does.
type Spec struct {
	Key         string
	Lifetime    time.Duration
	ResultBytes int
	// Compressible is the share of the output that is zeros, from 0 to 1. It is never all of it.
	Compressible float64
	ExitCode     int
	// Descendant leaves a child in a session of its own, which the platform must kill.
	Descendant bool
	// Spin spends the lifetime computing, not sleeping. A Twin ignores it.
	Spin bool
	// HoldMiB is memory that it takes before its lifetime begins, at 100 MiB a second. A Twin ignores it.
	HoldMiB int
	// Read has it read some of CheckedFile before it writes, and fail if that is wrong. A Twin ignores it.
	Read bool
}

// CheckedFile returns the path and the content of the file that Spec.Read needs.
func CheckedFile() (path string, content []byte) {
	const words = 4 << 20
	for i := range uint64(words) {
		content = binary.NativeEndian.AppendUint64(content, i*0x9e3779b97f4a7c15)
	}
	return "/checked", content
}

// Command returns the command line of a sandbox that runs in Root.
func (s Spec) Command() []string {
	options := s.HoldMiB << holdMiBShift
	if s.Descendant {
		options |= optionDescendant
	}
	if s.Read {
		options |= optionRead
	}
	if s.Spin {
		options |= optionSpin
	}
	return []string{
		Path, s.Key, strconv.FormatInt(max(s.Lifetime.Microseconds(), 0), 10), strconv.Itoa(max(s.ResultBytes, 0)),
		strconv.Itoa(s.zeroWords()), strconv.Itoa(s.ExitCode), strconv.Itoa(options),
	}
}

// Parse is the inverse of Command.
func Parse(command []string) (Spec, error) {
	var n [5]int
	if len(command) != 2+len(n) {
		return Spec{}, fmt.Errorf("usage: %s KEY LIFETIME_US BYTES ZERO_WORDS EXIT_CODE OPTIONS", Path)
	}
	for i := range n {
		v, err := strconv.ParseUint(command[2+i], 10, 48)
		if err != nil {
			return Spec{}, err
		}
		n[i] = int(v)
	}
	return Spec{
		Key: command[1], Lifetime: time.Duration(n[0]) * time.Microsecond, ResultBytes: n[1],
		Compressible: float64(n[2]) / blockWords, ExitCode: n[3],
		Descendant: n[4]&optionDescendant != 0, HoldMiB: n[4] >> holdMiBShift, Spin: n[4]&optionSpin != 0, Read: n[4]&optionRead != 0,
	}, nil
}

func (s Spec) zeroWords() int { return min(max(int(s.Compressible*blockWords), 0), blockWords-1) }

// Output returns what the payload with this nonce writes.
func (s Spec) Output(nonce uint64) (stdout, stderr []byte) {
	stdout = make([]byte, (s.ResultBytes+7)&^7)
	g := newGenerator(s.Key, nonce, s.zeroWords())
	g.fill(stdout)
	return stdout[:s.ResultBytes], fmt.Appendf(nil, "%016x %02d\n", nonce, s.zeroWords())
}

// Verify returns the nonce of the payload that wrote this output, and whether the output is what
// that payload writes for key, or the beginning of it. No output at all is intact, with nonce 0.
func Verify(key string, stdout, stderr []byte) (nonce uint64, intact bool) {
	if len(stderr) != lineBytes || stderr[16] != ' ' || stderr[19] != '\n' {
		return 0, len(stdout)+len(stderr) == 0
	}
	nonce, nonceErr := strconv.ParseUint(string(stderr[:16]), 16, 64)
	zeroWords, zerosErr := strconv.ParseUint(string(stderr[17:19]), 10, 5)
	if nonceErr != nil || zerosErr != nil {
		return 0, false
	}
	g := newGenerator(key, nonce, int(zeroWords))
	var want [4 * blockWords * 8]byte
	for len(stdout) > 0 {
		g.fill(want[:])
		n := min(len(stdout), len(want))
		if !bytes.Equal(stdout[:n], want[:n]) {
			return nonce, false
		}
		stdout = stdout[n:]
	}
	return nonce, true
}

type generator struct {
	state       uint64
	randomWords uint
}

func newGenerator(key string, nonce uint64, zeroWords int) generator {
	for i := range len(key) {
		nonce = (nonce ^ uint64(key[i])) * 0x100000001b3
	}
	return generator{state: nonce, randomWords: uint(blockWords - zeroWords)}
}

// fill writes the next words. Every call but the last must take whole blocks.
func (g *generator) fill(out []byte) {
	state, randomWords := g.state, g.randomWords
	for i := uint(0); len(out) >= 8; i, out = i+1, out[8:] {
		state += 0x9e3779b97f4a7c15
		z := (state ^ state>>30) * 0xbf58476d1ce4e5b9
		z ^= z >> 27
		if i%blockWords >= randomWords {
			z = 0
		}
		binary.LittleEndian.PutUint64(out, z)
	}
	g.state = state
}
