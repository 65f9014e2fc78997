package dashboard_test

import (
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const apartEnv = "DASHBOARD_TEST_HAS_ITS_OWN_NETWORK"

// TestMain runs the tests in a network namespace of their own. Chromium drops its requests whenever
// the machine gains or loses an address, and as root other packages' tests make it do so.
func TestMain(m *testing.M) {
	if os.Geteuid() != 0 || os.Getenv(apartEnv) != "" {
		os.Exit(m.Run())
	}
	unshare, err := exec.LookPath("unshare")
	if err == nil {
		command := append([]string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$0" "$@"`}, os.Args...)
		err = syscall.Exec(unshare, command, append(os.Environ(), apartEnv+"=yes"))
	}
	log.Fatal(err)
}
