//go:build ignore

package main

import (
	"errors"
	"log"

	"github.com/swarmbox/swarmbox/internal/worker/warm/guest"
)

func main() {
	if err := errors.Join(guest.Saver.Generate(), guest.Restorer.Generate(), guest.Importer.Generate(), guest.Gatherer.Generate()); err != nil {
		log.Fatal(err)
	}
}
