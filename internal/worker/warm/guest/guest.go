// Package guest carries the code of warm Python that runs inside sandboxes, with no more rights than their programs.
//
// The saver runs in a template's sandbox: it imports the modules (template.py), and writes its process to a file.
// The restorer runs first in each job, and maps that file in place of the job's own memory.
// The importer runs first in a job that has no template, and has it make the same imports (imports.py).
package guest

import (
	"bytes"
	"embed"
	"fmt"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/process/cprogram"
)

//go:generate go run generate.go

// ImageAt is where the saved process begins in a template's file, after the restorer. It is IMAGE_AT in src/layout.h.
const ImageAt = 64 << 10

var (
	//go:embed src/*.c src/*.h
	sources embed.FS
	//go:embed all:built
	built embed.FS
)

var (
	//go:embed imports.py
	importsScript string
	//go:embed template.py
	templateScript string
)

// Script is the program that the saver runs.
var Script = importsScript + templateScript

// WithImports returns the importer or the restorer, with the script that imports some modules in a cold job, unless they take over mostMiB
// or include a file that has been written since the job began.
func WithImports(library cprogram.Program, cacheDir string, modules []string, mostMiB int64, began time.Time) ([]byte, error) {
	const mark = "# the importer's script" // in src/importer.c, with room for the longest list of modules
	executable, err := library.Executable(cacheDir)
	if err != nil {
		return nil, err
	}
	executable = bytes.Clone(executable)
	script := fmt.Sprintf("%s\nimport_first(%q.split(), %d, %d, init)\x00", importsScript, strings.Join(modules, " "), mostMiB<<20, began.UnixNano())
	copy(executable[bytes.Index(executable, []byte(mark)):], script)
	return executable, nil
}

// The shared libraries. The restorer has the importer in it, for a job that it cannot restore.
var (
	Saver    = library("saver", "-DSAVER")
	Restorer = library("restorer", "-DRESTORER", "-DIMPORTER", "-ffreestanding", "-Wl,-z,defs")
	Importer = library("importer", "-DIMPORTER", "-ffreestanding", "-Wl,-z,defs")
)

// Gatherer is the one program here that runs on the host. It only changes which pages hold a template.
var Gatherer = cprogram.Program{Name: "gatherer", Sources: sources, Built: built, Flags: []string{"-DGATHERER", "-static", "-O2", "-s", "-Wall", "-Wextra"}}

func library(name string, flags ...string) cprogram.Program {
	flags = append(flags, "-shared", "-fPIC", "-nostdlib", "-O2", "-s", "-Wall", "-Wextra",
		"-fvisibility=hidden", "-fno-stack-protector", "-fcf-protection=none", "-U_FORTIFY_SOURCE")
	return cprogram.Program{Name: name, Sources: sources, Built: built, Flags: flags}
}
