package raftlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// patience bounds every wait. It is there to end a hang, not to judge speed.
const patience = 2 * time.Minute

// group is a set of replica processes, each in a network namespace of its own.
type group struct {
	t        testing.TB
	replicas []*replica
	load     *load
}

type replica struct {
	t         testing.TB
	cfg       replicaConfig
	namespace string // the pid of a process that holds it
	client    *http.Client
	process   *exec.Cmd
}

// newGroup lays a group out, and starts nothing.
func newGroup(t testing.TB, size int) *group {
	if os.Getuid() != 0 {
		t.Skip("network namespaces need root")
	}
	dir, err := os.MkdirTemp("", "raftlog") // short enough for a socket's name
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	g, hub := &group{t: t}, newNamespace(t)
	ip(t, hub, "link add hub up type bridge")
	var peers []string
	for i := range size {
		peers = append(peers, hostOf(i)+":7001")
	}
	for i := range size {
		r := &replica{t: t, namespace: newNamespace(t), cfg: replicaConfig{
			Config: Config{Dir: filepath.Join(dir, strconv.Itoa(i)), Peers: peers, Self: i, Listen: peers[i], Name: "test"},
			Socket: filepath.Join(dir, fmt.Sprint(i, ".socket")),
		}}
		r.client = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
			MaxIdleConnsPerHost: 64,
			DialContext:         func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", r.cfg.Socket) },
		}}
		ip(t, hub, fmt.Sprintf("link add port%d up master hub type veth peer eth0 address %s netns %s", i, macOf(i), r.namespace))
		ip(t, r.namespace, "address add "+hostOf(i)+"/24 dev eth0\nlink set eth0 up")
		t.Cleanup(r.finish)
		g.replicas = append(g.replicas, r)
	}
	t.Cleanup(g.dumpIfFailed)
	return g
}

// startGroup returns a group that is committing a load.
func startGroup(t testing.TB, size int) *group {
	g := newGroup(t, size)
	g.run(typicalEntryBytes)
	return g
}

func (g *group) run(entryBytes int) {
	each(g.replicas, (*replica).start)
	g.load = startLoad(g.t, g.replicas, entryBytes)
	g.awaitAll()
}

func each(replicas []*replica, do func(*replica)) {
	for _, r := range replicas {
		do(r)
	}
}

func hostOf(replica int) string { return fmt.Sprint("10.0.0.", replica+1) }
func macOf(replica int) string  { return fmt.Sprintf("02:00:00:00:00:%02x", replica+1) }

func newNamespace(t testing.TB) string {
	holder := exec.Command("cat")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	input, err := holder.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { input.Close(); holder.Wait() })
	return strconv.Itoa(holder.Process.Pid)
}

func ip(t testing.TB, namespace, commands string) {
	cmd := exec.Command("nsenter", "--net", "--target", namespace, "ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands + "\n")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// cut silently drops all that r sends to the others, by giving it a wrong hardware address for them.
func (r *replica) cut(to ...*replica) {
	for _, peer := range to {
		r.address(peer, "02:00:00:00:00:ff")
	}
}

// drop loses the packets that match, on their way in or out, until it is undone.
func (r *replica) drop(hook, match string) (undo func()) {
	nft := func(rules string) {
		output, err := r.inNamespace("nft", rules)
		require.NoError(r.t, err, "%s", output)
	}
	nft(fmt.Sprintf("table ip faults { chain lose { type filter hook %s priority 0; %s drop; }; }", hook, match))
	return func() { nft("flush ruleset") }
}

func (r *replica) inNamespace(command ...string) ([]byte, error) {
	return exec.Command("nsenter", append([]string{"--net", "--target", r.namespace}, command...)...).CombinedOutput()
}

// dumpIfFailed shows what it takes to explain a group that is stuck: each replica's own account, its
// process, its sockets and, in its log, its goroutines.
func (g *group) dumpIfFailed() {
	running := slices.DeleteFunc(slices.Clone(g.replicas), func(r *replica) bool { return r.process == nil || !g.t.Failed() })
	each(running, func(r *replica) {
		state, err := r.call(context.Background(), "/describe", nil)
		sockets, _ := r.inNamespace("ss", "--tcp", "--info", "--numeric", "--options")
		g.t.Logf("replica %d: %s (%v)\n%s\n%s", r.cfg.Self, state, err, r.proc("stat"), sockets)
	})
	each(running, func(r *replica) { r.signal(syscall.SIGQUIT); r.resume() })
	each(running, func(r *replica) { r.wait() })
}

func (r *replica) address(peer *replica, mac string) {
	ip(r.t, r.namespace, fmt.Sprintf("neighbour replace %s lladdr %s dev eth0", hostOf(peer.cfg.Self), mac))
}

func (g *group) isolate(r *replica) {
	r.cut(g.replicas...)
	each(g.replicas, func(peer *replica) { peer.cut(r) })
}

func (g *group) heal() {
	for _, r := range g.replicas {
		each(g.replicas, func(peer *replica) { r.address(peer, macOf(peer.cfg.Self)) })
	}
}

func (r *replica) start() {
	encoded, err := json.Marshal(r.cfg)
	require.NoError(r.t, err)
	log, err := os.OpenFile(r.cfg.Socket+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(r.t, err)
	defer log.Close()
	r.process = exec.Command("nsenter", "--net", "--target", r.namespace, os.Args[0])
	r.process.Env = append(os.Environ(), replicaVariable+"="+string(encoded))
	r.process.Stderr = log
	r.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(r.t, r.process.Start())
}

func (r *replica) signal(s syscall.Signal) { require.NoError(r.t, r.process.Process.Signal(s)) }
func (r *replica) pause()                  { r.signal(syscall.SIGSTOP) }
func (r *replica) resume()                 { r.signal(syscall.SIGCONT) }
func (r *replica) stop()                   { r.signal(syscall.SIGTERM); require.NoError(r.t, r.wait()) }

func (r *replica) kill() {
	r.signal(syscall.SIGKILL)
	r.awaitKilled()
}

// awaitKilled fails the test, which then shows the log, if the replica had died by itself.
func (r *replica) awaitKilled() {
	assert.EqualError(r.t, r.wait(), "signal: killed", "replica %d had already ended", r.cfg.Self)
}

func (r *replica) wait() error {
	defer time.AfterFunc(patience, func() { panic("a replica does not exit:\n" + r.log()) }).Stop()
	defer func() { r.process = nil }()
	return r.process.Wait()
}

func (r *replica) log() string {
	log, _ := os.ReadFile(r.cfg.Socket + ".log")
	return string(log)
}

func (r *replica) awaitLog(text string) {
	await(r.t, "the log to say "+text, func() bool { return strings.Contains(r.log(), text) })
}

func (r *replica) finish() {
	if r.process != nil {
		r.kill()
	}
	log := r.log()
	if r.t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic") {
		r.t.Errorf("log of replica %d:\n%s", r.cfg.Self, log)
	}
}

func (r *replica) call(ctx context.Context, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://replica"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	reply, err := r.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return nil, errors.New(string(body))
	}
	return body, err
}

// awaitAnswer returns the first answer that r gives to a read.
func (r *replica) awaitAnswer(path string) (answer []byte) {
	await(r.t, fmt.Sprintf("replica %d to answer", r.cfg.Self), func() bool {
		var err error
		answer, err = r.call(r.t.Context(), path, nil)
		return err == nil
	})
	return answer
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}

// awaitAll waits until every replica answers and the load makes progress.
func (g *group) awaitAll() {
	each(g.replicas, func(r *replica) { r.awaitAnswer("/leader") })
	g.load.awaitMore(20)
}

// byRole returns the leader, then the followers, of a healthy group of three.
func (g *group) byRole() (leader, follower, other *replica) {
	i := int(g.replicas[0].awaitAnswer("/leader")[0])
	return g.replicas[i], g.replicas[(i+1)%3], g.replicas[(i+2)%3]
}

// verify ends the load, and checks that all replicas hold the same list, with every acknowledged
// entry in it, once.
func (g *group) verify() {
	g.awaitAll()
	g.load.stop()
	var longest []byte
	for _, r := range g.replicas {
		list := r.awaitAnswer("/list")
		// An entry whose Append was abandoned may commit between two of these reads.
		require.True(g.t, bytes.HasPrefix(list, longest), "replica %d disagrees with the one before", r.cfg.Self)
		longest = list
		g.load.check(list)
	}
}

// saveDisk copies r's directory as of one instant, and returns the function that puts it back.
func (r *replica) saveDisk() (putBack func()) {
	saved := filepath.Join(r.t.TempDir(), "saved")
	r.kill()
	require.NoError(r.t, os.CopyFS(saved, os.DirFS(r.cfg.Dir)))
	r.start()
	return func() {
		r.wipe()
		require.NoError(r.t, os.CopyFS(r.cfg.Dir, os.DirFS(saved)))
	}
}

func (r *replica) wipe() { require.NoError(r.t, os.RemoveAll(r.cfg.Dir)) }
