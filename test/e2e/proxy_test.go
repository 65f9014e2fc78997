package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/topology"
)

// A trainer that leaves two descendants behind, in sessions of their own. The second holds a connection to the proxy,
// and would score its end by writing a file.
const detachedTrainer = `
(setsid sleep "$1" 0 &)
(setsid bash -c 'exec 3<>/dev/tcp/127.0.0.1/${E2B_API_URL##*:}; printf "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n" >&3; read <&3
	echo "keeper $1."; while read <&3; do :; done; : >"$0"' "$2" $PPID &)
sleep "$1" 1`

func TestProxy(t *testing.T) {
	c, _ := start(t, cluster.Plan{Workers: workers(1, 4), Schedulers: 1})
	proxy := func(t *testing.T, args ...string) *command {
		return swarmbox(t, append([]string{"proxy", "--dir", c.Dir}, args...)...)
	}

	t.Run("it passes on the exit code", func(t *testing.T) {
		proxy(t, "--", "sh", "-c", "exit 7").exits(7)
		proxy(t, "sh", "-c", "kill -USR1 $$").exits(128 + int(syscall.SIGUSR1))
		proxy(t, "--", "no-such-trainer").failsWith(127, "no-such-trainer")
		proxy(t, "--listen", "0.0.0.0:0", "--", "true").failsWith(1, "loopback")
	})

	t.Run("its command's end hangs up on no other process of its caller's", func(t *testing.T) {
		const script = `sleep 3600 & kill -STOP $!; until grep -q stopped /proc/$!/status; do :; done; "$@"; grep -o stopped /proc/$!/status; kill -KILL $!`
		caller := exec.Command("sh", "-c", script, "sh", clustertest.Binary(t), "proxy", "--dir", c.Dir, "--", "true")
		caller.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		said, err := caller.Output()
		require.NoError(t, err)
		require.Equal(t, "stopped\n", string(said))
	})

	t.Run("it passes on signals, and serves meanwhile", func(t *testing.T) {
		const script = `trap 'curl -s "$SANDBOX_FUSION_URL" -d "{\"language\": \"bash\", \"code\": \"echo saved\"}"; exit 3' TERM; echo ready; sleep 3600 & wait`
		trainer := proxy(t, "--", "sh", "-c", script).begin()
		trainer.waitToPrint("ready")
		require.Contains(t, trainer.signal(syscall.SIGTERM).exits(3).stdout.String(), `"stdout":"saved\n"`)
	})

	t.Run("a signal for every process leaves the trainer time to act", func(t *testing.T) {
		caught := make(chan os.Signal, 1) // or the proxy would inherit that they are ignored, as under nohup
		signal.Notify(caught, syscall.SIGHUP, syscall.SIGQUIT)
		defer signal.Stop(caught)
		for _, signal := range []string{"HUP", "QUIT", "TERM"} {
			proxy(t, "--", "bash", "-c", `trap 'sleep 0.2; exit 3' $0; kill -$0 $PPID $$`, signal).exits(3)
		}
	})

	t.Run("while it is stopped, calls fail before their timeouts, or wait", func(t *testing.T) {
		trainer := proxy(t, "--", "sh", "-c", "echo $E2B_API_URL; sleep 3600").begin()
		trainer.waitToPrint("\n")
		post := func(path, body string, header ...string) *http.Response {
			request, _ := http.NewRequestWithContext(t.Context(), "POST", strings.TrimSpace(trainer.stdout.String())+path, strings.NewReader(body))
			for pair := range slices.Chunk(header, 2) {
				request.Header.Set(pair[0], pair[1])
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			return response
		}
		text := func(response *http.Response) string {
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body) // a late failure cuts it short
			return string(body)
		}
		id := regexp.MustCompile(`"sandboxID":"(.*?)"`).FindStringSubmatch(text(post("/sandboxes", `{"templateID": "base"}`)))[1]
		sleep := func(timeoutMs string) *http.Response {
			const start = `{"process": {"cmd": "sleep", "args": ["3600"]}}`
			return post("/process.Process/Start", "\x00\x00\x00\x00"+string(rune(len(start)))+start,
				"Content-Type", "application/connect+json", "E2b-Sandbox-Id", id, "Connect-Timeout-Ms", timeoutMs)
		}
		underWay := sleep("3000")
		defer trainer.signal(syscall.SIGSTOP).signal(syscall.SIGCONT)
		require.Contains(t, text(underWay), "aborted")
		require.Contains(t, text(sleep("200")), "aborted")
		time.AfterFunc(300*time.Millisecond, func() { _ = trainer.Process.Signal(syscall.SIGCONT) })
		require.Contains(t, text(post("/run_code", `{"language": "bash", "code": "echo served"}`)), `"stdout":"served\n"`)
	})

	for _, victim := range []string{"proxy", "keeper", "group", "trainer"} {
		t.Run("no descendant outlives or sees the death of the "+victim, func(t *testing.T) {
			left, scored := newSleepers(), filepath.Join(t.TempDir(), "scored")
			trainer := proxy(t, "--", "bash", "-c", detachedTrainer, "bash", left.mark, scored)
			trainer.SysProcAttr.Setpgid = true
			trainer.begin().waitToPrint(".")
			left.waitFor(t, 2)
			pids := map[string]int{"proxy": trainer.Process.Pid, "group": -trainer.Process.Pid}
			pids["keeper"], _ = strconv.Atoi(regexp.MustCompile(`\d+`).FindString(trainer.stdout.String()))
			for pid, key := range left.scan() {
				if key == 1 {
					pids["trainer"] = pid
				}
			}
			require.NoError(t, syscall.Kill(pids[victim], syscall.SIGKILL))
			within(t, patience, "every holder of its output to end", func() bool { return !trainer.running() })
			left.waitFor(t, 0)
			require.NoFileExists(t, scored)
		})
	}
}

func TestUpsAddressServesTheAPIWithoutItsFirstScheduler(t *testing.T) {
	t.Parallel()
	dir := clustertest.Dir(t)
	u := beginUp(t, dir, "--workers", "1").ready(dir)
	url := regexp.MustCompile(`http://[\d.:]+`).FindString(u.stdout.String())
	id, path := u.api.idle()
	u.api.launch(path, object{"key": "server", "command": []string{"python3", "-c", insideServer}})
	within(t, patience, "the server", func() bool { return u.api.send("GET", path+"/ports/8001", nil).status == 400 })
	box, err := client.New(client.Config{URLs: []string{url}})
	require.NoError(t, err)
	defer box.Close()
	requireEcho(t, box, id)
	tunnel, err := box.DialPort(t.Context(), id, 8001)
	require.NoError(t, err)
	defer tunnel.Close()

	signalAll(t, u.role("scheduler")[:1], syscall.SIGKILL)
	_, err = io.ReadAll(tunnel)
	require.Error(t, err, "a broken connection must not look like the end of the data")
	require.Equal(t, "hi\n", swarmbox(t, "run", "--url", url, "--", "echo", "hi").succeeds())
	response, err := http.Get(url + "/v1/runs")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestUpsAddressServesGRPCAsASchedulerDoes(t *testing.T) {
	for name, flags := range map[string][]string{"plain": nil, "with TLS": {"--tls"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := clustertest.Dir(t)
			u := beginUp(t, dir, append(flags, "--workers", "1")...)
			u.waitToPrint("\n")
			config := client.Config{URLs: []string{regexp.MustCompile(`https?://[\d.:]+`).FindString(u.stdout.String())}, RetryFor: -1}
			if flags != nil {
				var err error
				config.CAFile, config.Token, err = cluster.CredentialsIn(dir).ClientSettings()
				require.NoError(t, err)
			}
			box, err := client.New(config)
			require.NoError(t, err)
			defer box.Close()
			for range 500 {
				_, err := box.Inspect(t.Context(), "nonsense")
				require.ErrorIs(t, err, client.ErrNotFound)
			}
		})
	}
}

// everyPort starts a proxy, and returns its address and all those of a cluster that has metrics.
func everyPort(t *testing.T, c *cluster.Cluster) []string {
	proxy := swarmbox(t, "proxy", "--dir", c.Dir, "--", "sh", "-c", "echo ${E2B_API_URL#http://}; sleep 3600").begin()
	proxy.waitToPrint("\n")
	addresses := []string{strings.TrimSpace(proxy.stdout.String())}
	for _, n := range c.Nodes {
		addresses = append(addresses, n.Address, n.MetricsAddress)
		if n.Role == cluster.Ledger {
			peer, err := topology.PeerAddress(n.Address)
			require.NoError(t, err)
			addresses = append(addresses, peer)
		}
	}
	return addresses
}

func TestWithNoCredentialsEveryPortRefusesOtherUsers(t *testing.T) {
	require.Zero(t, os.Geteuid(), "it needs root, to be another user")
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Plan: cluster.Plan{Workers: workers(1, 1), Schedulers: 1}, Metrics: true})
	for _, address := range everyPort(t, c) {
		curl := exec.Command("curl", "-s", "--noproxy", "*", "--retry", "3", "--retry-all-errors", address+"/v1/runs")
		curl.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		answer, _ := curl.Output()
		require.Contains(t, string(answer), "the caller is uid 65534", address)
	}
}
