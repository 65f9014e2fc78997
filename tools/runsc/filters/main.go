// This prints statements that register the sentry's seccomp filters, compiled. gVisor's own build makes them, and its Go module has none.
// Without them each guest compiles its filter as it boots.
package main

import (
	"fmt"
	"log"
	"regexp"

	_ "gvisor.dev/gvisor/pkg/sentry/platform/systrap"
	"gvisor.dev/gvisor/runsc/boot/filter/config"
)

var withoutDevices = regexp.MustCompile(`HostFilesystem=true .* NVProxy=false .* TPUProxy=false RDMAProxy=false`)

func main() {
	programs, err := config.PrecompiledPrograms()
	if err != nil {
		log.Fatal(err)
	}
	for _, program := range programs {
		if withoutDevices.MatchString(program.Name) {
			fmt.Print(program.Registration("\t", "precompiledseccomp", "programs"))
		}
	}
}
