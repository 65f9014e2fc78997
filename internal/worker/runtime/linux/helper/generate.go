//go:build ignore

// Compiles the helper into built/, from where the next go build embeds it.
package main

import (
	"log"
	"os"
	"path/filepath"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/helper"
)

func main() {
	current, err := helper.Compile("built")
	if err != nil {
		log.Fatal(err)
	}
	all, _ := filepath.Glob("built/helper-*")
	for _, path := range all {
		if path != current {
			os.Remove(path)
		}
	}
}
