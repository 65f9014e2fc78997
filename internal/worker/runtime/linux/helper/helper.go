// Package helper carries the small static C program, in src, that stands between a worker and its
// sandboxes. It is C because a Go process can neither fork nor be this small. One program plays
// every part:
//
//	worker
//	└─ holder         the fence: it ends them all at the deadline             holder.c
//	   └─ spawner     pid 1 of the enclosure; forks an init for each start    spawner.c
//	      └─ init     pid 1 of one sandbox; keeps its output and timeout      init.c
//	         ├─ the sandbox's program, with its own uid and cgroups           program.c
//	         └─ visitor: one Exec, ReadFile or WriteFile                      visitor.c
//
// Once a program is running, helpers keep three rules:
//
//   - One with privileges follows no path that the sandbox can change, and keeps nothing of the
//     host's open. Files are read and written by a clerk, who has none (confine.c).
//   - Whoever keeps a deadline waits on nothing that the sandbox can hold (output.c).
//   - Whoever reports to the worker cannot be signalled by the sandbox, and speaks for any child
//     that can.
//
// `make` compiles it into the binary. A binary from a plain `go build` compiles it on first use.
package helper

import (
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
)

//go:generate go run generate.go

var (
	//go:embed src/*.c src/*.h
	sources embed.FS
	//go:embed all:built
	built embed.FS
)

var flags = []string{"-static", "-pthread", "-O2", "-s", "-Wall", "-Wextra", "-fstack-protector-strong", "-Wl,--gc-sections"}

// Program returns the executable. If it was not built in, it is compiled and kept in cacheDir.
func Program(cacheDir string) ([]byte, error) {
	if program, err := built.ReadFile("built/" + name()); err == nil {
		return program, nil
	}
	path, err := Compile(cacheDir)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// Compile puts the executable in dir, unless it is there, and returns its path.
func Compile(dir string) (string, error) {
	path := filepath.Join(dir, name())
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	work, err := os.MkdirTemp(dir, "compiling-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(work)
	if err := os.CopyFS(work, sources); err != nil {
		return "", err
	}
	files, _ := fs.Glob(sources, "src/*.c")
	cc := exec.Command("cc", append(append(files, "-o", "helper"), flags...)...)
	cc.Dir = work
	if output, err := cc.CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile the sandbox helper (install a C compiler, or build with make): %w\n%s", err, output)
	}
	return path, os.Rename(filepath.Join(work, "helper"), path)
}

// name changes with the sources, so that a stale executable is never used.
func name() string {
	hash := sha256.New()
	fmt.Fprint(hash, flags)
	files, _ := fs.Glob(sources, "src/*")
	for _, file := range files {
		content, _ := sources.ReadFile(file)
		hash.Write(content)
	}
	return "helper-" + hex.EncodeToString(hash.Sum(nil)[:8])
}
