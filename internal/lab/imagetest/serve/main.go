// Serve runs a registry on loopback for tests in other languages. Once it has the images debian:test,
// debian:agent (whose user is not root), busybox:test and private:test (for tester, with the password sesame) it prints its HOST:PORT.
// It ends when its standard input does. Anyone may push to it.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
)

func main() {
	registry, err := imagetest.Listen("127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	agent := v1.Config{User: "agent", WorkingDir: "/home/agent"}
	for _, image := range []struct {
		tag    string
		config v1.Config
		build  func() ([]byte, error)
	}{
		{"debian:test", v1.Config{}, imagetest.Debian}, {"debian:agent", agent, imagetest.Debian}, {"busybox:test", v1.Config{}, imagetest.Busybox},
		{"private:test", v1.Config{}, imagetest.Debian},
	} {
		layer, err := image.build()
		if err == nil {
			_, err = registry.Push(context.Background(), image.tag, imagetest.Image(image.config, layer))
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	registry.Protect("private", "sesame")
	fmt.Println(registry.Host)
	_, _ = io.Copy(io.Discard, os.Stdin)
}
