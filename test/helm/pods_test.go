package helm

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/labels"
)

// A pod is a rendered container, run as a plain process. Its volumes are directories of this machine.
type pod struct {
	name, ip string
	labels   labels.Set
	cmd      *exec.Cmd
	probe    *exec.Cmd
}

// newPod fills in what a kubelet would. A Secret is the directory of that name in secrets.
func newPod(t *testing.T, g group, index int, ip string, secrets map[string]string) *pod {
	p := &pod{name: fmt.Sprint(g.name, "-", index), ip: ip, labels: maps.Clone(g.pod.Labels)}
	p.labels["statefulset.kubernetes.io/pod-name"] = p.name
	fields := map[string]string{
		"metadata.name": p.name, "status.podIP": ip, "spec.nodeName": "machine-" + ip,
		"metadata.labels['apps.kubernetes.io/pod-index']": fmt.Sprint(index),
		"metadata.labels['topology.kubernetes.io/zone']":  fmt.Sprint("zone-", index%3),
	}
	volumes := map[string]string{}
	for _, claim := range g.claims {
		volumes[claim.Name] = t.TempDir()
	}
	for _, volume := range g.pod.Spec.Volumes {
		if volume.HostPath != nil {
			volumes[volume.Name] = volume.HostPath.Path
		} else if volume.Ephemeral != nil {
			volumes[volume.Name] = t.TempDir()
		} else {
			volumes[volume.Name] = secrets[volume.Secret.SecretName]
		}
	}

	container := g.pod.Spec.Containers[0]
	env := []string{"PATH=" + os.Getenv("PATH")}
	var paths, variables []string
	for _, mount := range container.VolumeMounts {
		require.NotEmpty(t, volumes[mount.Name], "%s mounts %s", p.name, mount.Name)
		paths = append(paths, mount.MountPath, volumes[mount.Name])
	}
	for _, variable := range container.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath]
		require.NotEmpty(t, value, variable.Name)
		env, variables = append(env, variable.Name+"="+value), append(variables, "$("+variable.Name+")", value)
	}
	command := func(words []string, replacements []string) *exec.Cmd {
		words = slices.Clone(words)
		for i := range words {
			words[i] = strings.NewReplacer(replacements...).Replace(words[i])
		}
		cmd := exec.Command(words[0], words[1:]...)
		cmd.Env = env
		return cmd
	}
	p.cmd = command(append([]string{"swarmbox"}, container.Args...), slices.Concat(paths, variables))
	if container.ReadinessProbe != nil {
		p.probe = command(container.ReadinessProbe.Exec.Command, append(paths, "--wait=0", "--wait=2m"))
	}
	return p
}

func (p *pod) start(t *testing.T) {
	var log strings.Builder
	p.cmd.Stdout, p.cmd.Stderr = &log, &log
	require.NoError(t, p.cmd.Start())
	t.Cleanup(func() {
		_ = p.cmd.Process.Signal(syscall.SIGINT) // it may have been stopped already
		_ = p.cmd.Wait()
		if t.Failed() {
			t.Logf("%s:\n%s", p.cmd, &log)
		}
	})
}

// nameServices gives this mount namespace a hosts file with the names that the cluster's DNS would have.
func nameServices(t *testing.T, r release, pods []*pod) {
	var hosts strings.Builder
	for _, service := range r.services {
		for _, p := range pods {
			if labels.SelectorFromSet(service.Spec.Selector).Matches(p.labels) {
				fmt.Fprintf(&hosts, "%s %s.lab.svc %s.%[2]s.lab.svc\n", p.ip, service.Name, p.name)
			}
		}
	}
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, []byte(hosts.String()), 0o644))
	run(t, "mount", "--bind", path, "/etc/hosts")
	t.Cleanup(func() { run(t, "umount", "/etc/hosts") })
}

func TestTheRenderedCommandsMakeACluster(t *testing.T) {
	require.NotEmpty(t, os.Getenv("IN_OWN_NAMESPACES"), "this changes the network and /etc/hosts, so run it with make test-helm")
	run(t, "ip", "link", "set", "lo", "up")
	run(t, "ip", "address", "replace", "10.99.0.1/24", "dev", "lo") // off loopback, so that every port has TLS

	// These are the names in docs/kubernetes.md.
	credentials := t.TempDir() + "/credentials"
	run(t, "swarmbox", "credentials", credentials, "--machine", "box-worker-0,box-worker-1")
	secrets := map[string]string{}
	for _, role := range []string{"ledger", "collector", "scheduler"} {
		secrets["box-"+role] = credentials + "/" + role
	}
	for _, workers := range []string{"box-worker-0", "box-worker-1"} {
		secrets[workers] = credentials + "/workers/" + workers
	}

	r := render(t, "cells=2,worker.replicas=2,worker.args={--spare-slots=2},store.url="+t.TempDir())
	var pods []*pod
	for _, g := range r.groups {
		for index := range g.replicas {
			pods = append(pods, newPod(t, g, index, fmt.Sprint("10.99.0.", 2+len(pods)), secrets))
		}
	}
	nameServices(t, r, pods)
	for _, p := range pods {
		p.start(t)
	}
	job := newPod(t, r.jobs[0], 0, "10.99.0.1", secrets).cmd
	job.Args = append(job.Args, "--wait=2m")
	said, err := job.CombinedOutput()
	require.NoError(t, err, "%s", said)
	for _, p := range pods {
		said, err := p.probe.CombinedOutput()
		require.NoError(t, err, "%s: %s", p.name, said)
	}

	token, err := os.ReadFile(credentials + "/client/token")
	require.NoError(t, err)
	t.Setenv("SWARMBOX_URL", "https://box-scheduler-0.box-scheduler.lab.svc:7000,https://box-scheduler-1.box-scheduler.lab.svc:7000")
	t.Setenv("SWARMBOX_CA", credentials+"/client/ca.pem")
	t.Setenv("SWARMBOX_TOKEN", strings.TrimSpace(string(token)))
	require.Equal(t, "hi\n", run(t, "swarmbox", "run", "--", "echo", "hi"))

	worker := pods[slices.IndexFunc(pods, func(p *pod) bool { return p.name == "box-worker-0-1" })]
	require.NoError(t, worker.cmd.Process.Signal(syscall.SIGTERM))
	require.NoError(t, worker.cmd.Wait(), "it drains")
}
