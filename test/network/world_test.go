// Package network tests sandboxes' networks on a real cluster, in a namespace whose only link leads to a small internet of its own.
package network

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

const (
	insideEnv = "SWARMBOX_TEST_IN_OWN_NETWORK"
	// The internet has every address but the host's, and greets and echoes on each of these ports.
	hostAddress, resolverAddress = "198.51.100.1", "198.51.100.2"
	firstPort, lastPort          = 8000, 8003
)

// records has each name's address, and asked has every name that the resolver has been asked about.
var records, asked sync.Map

func TestMain(m *testing.M) {
	if os.Getenv(insideEnv) == "" {
		cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideEnv+"=1"), os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		runtime.LockOSThread()
		check(cmd.Run())
		return
	}
	made := make(chan struct{})
	go makeInternet(made)
	<-made
	shell(`ip link set lo up; ip address add %s/24 dev out; ip link set out up; ip route add default via %[2]s
		f=$(mktemp); echo nameserver %[2]s > $f; mount --bind $f /etc/resolv.conf; rm $f`, hostAddress, resolverAddress)
	clustertest.Main(m)
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// shell runs in the calling thread's namespace.
func shell(format string, args ...any) {
	cmd := exec.Command("sh", "-ec", fmt.Sprintf(format, args...))
	cmd.Stderr = os.Stderr
	check(cmd.Run())
}

func init() { runtime.LockOSThread() } // so that the internet's thread is not the process's first

func makeInternet(made chan<- struct{}) {
	defer close(made)
	runtime.LockOSThread() // and so it ends with this function
	check(syscall.Unshare(syscall.CLONE_NEWNET))
	shell(`ip link set lo up; ip link add in type veth peer name out netns %d; ip address add %s/24 dev in; ip link set in up
		ip route add local default dev lo table main`, os.Getpid(), resolverAddress)
	for port := firstPort; port <= lastPort; port++ {
		listener, err := net.Listen("tcp4", fmt.Sprint(":", port))
		check(err)
		go greetAndEcho(listener)
	}
	web, err := net.Listen("tcp4", ":80")
	check(err)
	go http.Serve(web, http.HandlerFunc(sendForEver))
	resolver, err := net.ListenPacket("udp", resolverAddress+":53")
	check(err)
	go resolve(resolver)
}

func greetAndEcho(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, io.MultiReader(strings.NewReader("hi"), conn))
		}()
	}
}

var piece = make([]byte, 256<<10)

func sendForEver(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Length", fmt.Sprint(int64(1)<<50))
	for err := error(nil); err == nil; {
		_, err = w.Write(piece)
	}
}

func resolve(socket net.PacketConn) {
	for buffer := make([]byte, 1500); ; {
		n, from, err := socket.ReadFrom(buffer)
		check(err)
		var m dnsmessage.Message
		check(m.Unpack(buffer[:n]))
		question := m.Questions[0]
		name := strings.TrimSuffix(question.Name.String(), ".")
		asked.Store(name, true)
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		if address, known := records.Load(name); !known {
			m.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address.(string)).As4()},
			}}
		}
		answer, err := m.Pack()
		check(err)
		_, _ = socket.WriteTo(answer, from)
	}
}
