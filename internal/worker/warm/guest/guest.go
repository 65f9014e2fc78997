// Package guest carries the code of warm Python that runs inside sandboxes, with no more rights than their programs.
//
// The saver runs in a template's sandbox: it imports the modules (template.py), and writes its process to a file.
// The restorer runs first in each job, and maps that file in place of the job's own memory.
package guest

import (
	"embed"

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

// Script is the program that the saver runs.
//
//go:embed template.py
var Script string

// The two shared libraries.
var (
	Saver    = library("saver", "-DSAVER")
	Restorer = library("restorer", "-DRESTORER", "-ffreestanding", "-Wl,-z,defs")
)

// Gatherer is the one program here that runs on the host. It only changes which pages hold a template.
var Gatherer = cprogram.Program{Name: "gatherer", Sources: sources, Built: built, Flags: []string{"-DGATHERER", "-static", "-O2", "-s", "-Wall", "-Wextra"}}

func library(name string, flags ...string) cprogram.Program {
	flags = append(flags, "-shared", "-fPIC", "-nostdlib", "-O2", "-s", "-Wall", "-Wextra",
		"-fvisibility=hidden", "-fno-stack-protector", "-fcf-protection=none", "-U_FORTIFY_SOURCE")
	return cprogram.Program{Name: name, Sources: sources, Built: built, Flags: flags}
}
