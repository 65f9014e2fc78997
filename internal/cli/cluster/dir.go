package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

const (
	layoutFile   = "layout.json"
	manifestFile = "cluster.json"
	lockFile     = "lock"
	logsDir      = "logs"

	// dyingTime is how long the processes of a killed cluster may go on holding its lock and ports.
	dyingTime = 2 * time.Second
	pollEvery = 50 * time.Millisecond
)

// layout is what a directory remembers from one start to the next.
type layout struct {
	Plan      Plan                      `json:"plan"`
	Addresses map[string]netip.AddrPort `json:"addresses"`
	// New is set until the cluster has first been ready.
	New bool `json:"new,omitempty"`
	// ReplacedRetention is the retention that the ledgers had, until they are seen to have the plan's.
	ReplacedRetention time.Duration `json:"replaced_retention_ns,omitempty"`
}

// DefaultDir is where a person's cluster is when they do not say.
func DefaultDir() string {
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		return filepath.Join(state, "swarmbox")
	}
	home, _ := os.UserHomeDir() // with no home, it is under the working directory
	return filepath.Join(home, ".local", "state", "swarmbox")
}

// Find returns the schedulers of the cluster that is running in dir.
func Find(dir string) (urls []string, err error) {
	manifest, err := ReadManifest(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// Once a cluster has stopped, its ports may be another's.
	if err != nil || !locked(dir) {
		return nil, fmt.Errorf("no cluster is ready in %s: start one with 'swarmbox up', or give --dir or --url", dir)
	}
	return manifest.URLs(), nil
}

// SavedPlan returns the plan that dir was last started with, if it ever was.
func SavedPlan(dir string) (plan Plan, found bool, err error) {
	saved, err := readLayout(dir)
	return saved.Plan, saved.Addresses != nil, err
}

func readLayout(dir string) (saved layout, err error) {
	if err := readJSON(filepath.Join(dir, layoutFile), &saved); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	return saved, nil
}

// A Manifest is cluster.json, which tells other programs where a ready cluster's nodes are.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// A ManifestNode is one node of a Manifest.
type ManifestNode struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	PID  int    `json:"pid"`
	URL  string `json:"url"`
	Cell int    `json:"cell"`
	Log  string `json:"log"`
}

// ReadManifest reads dir's cluster.json.
func ReadManifest(dir string) (manifest Manifest, err error) {
	err = readJSON(filepath.Join(dir, manifestFile), &manifest)
	return manifest, err
}

// URLs lists the schedulers.
func (m Manifest) URLs() (urls []string) {
	for _, node := range m.Nodes {
		if node.Role == Scheduler {
			urls = append(urls, node.URL)
		}
	}
	return urls
}

// Manifest describes the nodes as they are now.
func (c *Cluster) Manifest() Manifest { return manifestOf(c.Nodes) }

func manifestOf(nodes []*Node) (manifest Manifest) {
	for _, n := range nodes {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{n.Name, n.Role, n.PID(), n.URL(), n.Cell, n.LogPath})
	}
	return manifest
}

// lockDir keeps other programs out of dir until the file is closed, or this process dies.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(dir, logsDir), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if !soon(func() bool { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil }) {
		_ = file.Close()
		return nil, fmt.Errorf("%s is in use by nodes that are still running: stop them, or choose another directory", dir)
	}
	return file, nil
}

func locked(dir string) bool {
	file, err := os.Open(filepath.Join(dir, lockFile))
	if err != nil {
		return false
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil
}

// soon reports whether try succeeds within dyingTime.
func soon(try func() bool) bool {
	for deadline := time.Now().Add(dyingTime); !try(); time.Sleep(pollEvery) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
