// Command callbench measures the CPU that a small call costs, at both ends together, between pairs of
// processes that are mostly asleep. It is how the transport between nodes was chosen.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/platform/sysmon"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var (
	pairs   = flag.Int("pairs", 40, "pairs of processes")
	perS    = flag.Float64("rate", 100, "calls a second for each pair, at random times")
	lasts   = flag.Duration("for", 3*time.Second, "how long each measurement takes")
	threads = flag.String("threads", "1,2", "the values of GOMAXPROCS to try")
	dials   = flag.Bool("dial", false, "make a new connection for each call")
)

func main() {
	flag.Parse()
	switch rival := rivals[flag.Arg(1)]; flag.Arg(0) {
	case "serve":
		serve(rival)
	case "call":
		call(rival, flag.Arg(2))
	default:
		for threads := range strings.SplitSeq(*threads, ",") {
			fmt.Printf("GOMAXPROCS %s, µs a call:", threads)
			for _, name := range []string{"none", "grpc-unary", "grpc-stream", "drpc", "wire"} {
				fmt.Printf("  %s %.0f", name, measure(name, threads))
			}
			fmt.Println()
		}
	}
}

// A child says one line when it is ready. It is measured from one line of its input to the next.
type child struct {
	cmd *exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

func start(threads string, args ...string) (c child, ready string) {
	c.cmd = exec.Command(os.Args[0], append(os.Args[1:], args...)...)
	c.cmd.Env, c.cmd.Stderr = append(os.Environ(), "GOMAXPROCS="+threads), os.Stderr
	c.in, c.out = must(c.cmd.StdinPipe()), bufio.NewReader(must(c.cmd.StdoutPipe()))
	must(0, c.cmd.Start())
	return c, strings.TrimSpace(must(c.out.ReadString('\n')))
}

func measure(name, threads string) (usPerCall float64) {
	var children []child
	for range *pairs {
		server, address := start(threads, "serve", name)
		caller, _ := start(threads, "call", name, address)
		children = append(children, caller, server)
	}
	for _, wait := range []time.Duration{*lasts, 0} {
		for _, c := range children {
			fmt.Fprintln(c.in)
		}
		time.Sleep(wait)
	}
	var allUs, allCalls float64
	for _, c := range children {
		var us, calls float64
		must(fmt.Fscanln(c.out, &us, &calls))
		allUs, allCalls = allUs+us, allCalls+calls
	}
	for _, c := range children {
		_ = c.cmd.Process.Kill()
		_ = c.cmd.Wait()
	}
	return allUs / allCalls
}

// report measures this process for its parent, and then waits to be killed.
func report(ready string, calls func() int) {
	sysmon.Calm()
	fmt.Println(ready)
	in := bufio.NewReader(os.Stdin)
	mark := func() (us int64, n int) {
		must(in.ReadString('\n'))
		var used unix.Rusage
		must(0, unix.Getrusage(unix.RUSAGE_SELF, &used))
		return (used.Utime.Nano() + used.Stime.Nano()) / 1000, calls()
	}
	us0, n0 := mark()
	us1, n1 := mark()
	fmt.Println(us1-us0, n1-n0)
	mark()
}

func serve(r rival) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go r.serve(listener)
	report(listener.Addr().String(), func() int { return 0 })
}

func call(r rival, address string) {
	place, _ := r.dial(address)
	var mu sync.Mutex
	calls := 0
	once := func() {
		place := place
		if *dials {
			var hangUp func()
			place, hangUp = r.dial(address)
			defer hangUp()
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		spec := &apiv1.CreateRequest{Run: "run", Key: fmt.Sprint(rand.Uint64()), Command: []string{"python3", "-c", strings.Repeat("x", 100)}}
		if resp, err := place(ctx, &nodev1.PlaceRequest{Specs: []*apiv1.CreateRequest{spec}}); err != nil || resp.Placements[0].Refusal != spec.Key {
			log.Fatalln("a wrong answer:", resp, err)
		}
		mu.Lock()
		defer mu.Unlock()
		calls++
	}
	once()
	go func() {
		for next := time.Now(); ; {
			next = next.Add(time.Duration(rand.ExpFloat64() / *perS * float64(time.Second)))
			time.Sleep(time.Until(next))
			go once()
		}
	}()
	report("ready", func() int { mu.Lock(); defer mu.Unlock(); return calls })
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
