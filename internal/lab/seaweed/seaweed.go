// Package seaweed runs a real S3 server, SeaweedFS with fsync on, for tests and benchmarks.
package seaweed

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/process/stop"
	"github.com/swarmbox/swarmbox/internal/store"
)

const (
	bucket = "results"
	// A server's parts listen on consecutive ports, and on each of those plus grpcPortOffset.
	master, volume, filer, s3, parts = 0, 1, 2, 3, 4
	grpcPortOffset                   = 10000

	startTimeout = 2 * time.Minute
	pollEvery    = 100 * time.Millisecond
)

// A Server is one process with one bucket. If AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are set
// it demands them, and otherwise it lets anyone in.
type Server struct {
	// Binary is the weed command; see Build.
	Binary string
	// Dir holds the data, and the log weed.log.
	Dir string
	// Host is the IP address to listen on. The default is a random one on loopback.
	Host string

	port    int // the first
	process *os.Process
	exited  chan struct{}
}

// Build returns the path of the weed command, from anywhere in the source tree. Building it the
// first time takes minutes.
func Build() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the source tree: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	if out, err := exec.Command("make", "-C", root, "weed").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building SeaweedFS: %w\n%s", err, out)
	}
	return filepath.Join(root, ".tools", "weed"), nil
}

// URL returns the bucket's location, for store.Open, once the server has been started.
func (s *Server) URL() string {
	return fmt.Sprintf("s3://%s?endpoint=http://%s:%d", bucket, s.Host, s.port+s3)
}

// Start returns once the bucket takes writes. After Kill, it carries on with the same data.
func (s *Server) Start(ctx context.Context) error {
	s.Host = cmp.Or(s.Host, fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254)))
	for taken := s.port == 0; taken; taken = len(s.sockets()) > 0 {
		s.port = 10000 + parts*rand.N(2500)
	}
	if err := s.spawn(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err := s.prepare(ctx); err != nil; err = s.prepare(ctx) {
		select {
		case <-time.After(pollEvery):
			continue
		case <-s.exited:
		case <-ctx.Done():
		}
		s.Kill()
		return fmt.Errorf("SeaweedFS did not start (see weed.log in %s): %w", s.Dir, err)
	}
	return nil
}

func (s *Server) spawn() error {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(s.Dir, "weed.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(s.Binary, strings.Fields(fmt.Sprintf(`-logtostderr server -dir=. -ip=%s
		-master.port=%d -master.telemetry=false -master.electionTimeout=500ms -master.volumeSizeLimitMB=1024
		-volume.port=%d -volume.max=1000 -filer.port=%d -filer.localSocket=filer.sock
		-s3 -s3.port=%d -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.port.lance=0`,
		s.Host, s.port+master, s.port+volume, s.port+filer, s.port+s3))...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.Dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// The kernel kills the child when the thread that started it ends, so hold that thread.
		runtime.LockOSThread()
		defer close(exited)
		started <- cmd.Start()
		_ = cmd.Wait()
		for _, path := range s.sockets() {
			_ = os.Remove(path)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	s.process, s.exited = cmd.Process, exited
	return nil
}

// sockets finds those that SeaweedFS always makes in /tmp. They are named by port alone, so two
// servers cannot share ports even on different addresses.
func (s *Server) sockets() (paths []string) {
	for part := range parts {
		found, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", s.port+part+grpcPortOffset))
		paths = append(paths, found...)
	}
	return paths
}

// prepare turns fsync on, makes the bucket, and checks that it takes a write.
func (s *Server) prepare(ctx context.Context) error {
	conn, err := net.Dial("tcp", net.JoinHostPort(s.Host, strconv.Itoa(s.port+s3)))
	if err != nil {
		return err
	}
	_ = conn.Close()
	shell := exec.CommandContext(ctx, s.Binary, "shell",
		fmt.Sprintf("-master=%s:%d", s.Host, s.port+master), fmt.Sprintf("-filer=%s:%d", s.Host, s.port+filer))
	shell.Stdin = strings.NewReader("fs.configure -locationPrefix=/buckets/ -fsync -apply\ns3.bucket.create -name " + bucket + "\n")
	shell.Env = append(os.Environ(), "TMPDIR="+s.Dir)
	// It fails if the bucket exists already, so its output is what counts.
	if out, err := shell.CombinedOutput(); !strings.Contains(strings.Join(strings.Fields(string(out)), ""), `"fsync":true`) {
		return fmt.Errorf("turning fsync on: %v: %s", err, out)
	}
	objects, err := store.Open(s.URL())
	if err != nil {
		return err
	}
	return objects.Put(ctx, "seaweed", "ready", []byte("ready"))
}

// PID returns the ID of the server's process.
func (s *Server) PID() int { return s.process.Pid }

// Pause hangs the server, with its connections open.
func (s *Server) Pause() error { return stop.Process(s.process.Pid) }

// Resume undoes Pause.
func (s *Server) Resume() error { return s.process.Signal(syscall.SIGCONT) }

// Kill ends the server as a crash would, and waits until it has gone.
func (s *Server) Kill() {
	if s.process != nil {
		_ = s.process.Kill() // it may have exited already
		<-s.exited
	}
}
