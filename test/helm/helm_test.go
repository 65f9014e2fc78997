// Package helm tests the Helm chart without Kubernetes. It is a module of its own, since Helm's
// dependencies are many. `make test-helm` runs it, as root, in a network and a mount namespace of its own.
package helm

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"
)

const chart = "../../deploy/helm/swarmbox"

var required = []string{"--set", "image=registry.example/swarmbox:1,store.url=s3://results"}

// A group is a StatefulSet or a Deployment.
type group struct {
	name     string
	replicas int
	pod      corev1.PodTemplateSpec
	claims   []corev1.PersistentVolumeClaim
}

type release struct {
	groups   []group
	jobs     []group
	services []corev1.Service
	budgets  []policyv1.PodDisruptionBudget
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	require.NoError(t, err, "%s\n%s%s", cmd, stdout, &stderr)
	return string(stdout)
}

// decode fails on any field that Kubernetes' own type lacks.
func decode[T any](t *testing.T, document string) (object T) {
	require.NoError(t, yaml.UnmarshalStrict([]byte(document), &object), document)
	return object
}

// render makes the release "box" in the namespace "lab".
func render(t *testing.T, values string, flags ...string) (r release) {
	text := run(t, "helm", slices.Concat([]string{"template", "box", chart, "--namespace", "lab"}, required, []string{"--set", values}, flags)...)
	for document := range strings.SplitSeq(text, "\n---\n") {
		var meta metav1.TypeMeta
		require.NoError(t, yaml.Unmarshal([]byte(document), &meta))
		switch meta.APIVersion + " " + meta.Kind {
		case "apps/v1 StatefulSet":
			set := decode[appsv1.StatefulSet](t, document)
			r.groups = append(r.groups, group{set.Name, int(*set.Spec.Replicas), set.Spec.Template, set.Spec.VolumeClaimTemplates})
		case "apps/v1 Deployment":
			set := decode[appsv1.Deployment](t, document)
			r.groups = append(r.groups, group{set.Name, int(*set.Spec.Replicas), set.Spec.Template, nil})
		case "batch/v1 Job":
			job := decode[batchv1.Job](t, document)
			r.jobs = append(r.jobs, group{job.Name, 1, job.Spec.Template, nil})
		case "v1 Service":
			r.services = append(r.services, decode[corev1.Service](t, document))
		case "policy/v1 PodDisruptionBudget":
			r.budgets = append(r.budgets, decode[policyv1.PodDisruptionBudget](t, document))
		default:
			require.Fail(t, "an unexpected object", document)
		}
	}
	return r
}

func TestTheChartPassesLint(t *testing.T) {
	run(t, "helm", append([]string{"lint", "--strict", chart}, required...)...)
}

func TestBadValuesGetAClearError(t *testing.T) {
	for value, complaint := range map[string]string{"image=": "set image", "store.url=": "set store.url", "ledger.replicas=2": "must be 3"} {
		said, err := exec.Command("helm", append(append([]string{"template", chart}, required...), "--set", value)...).CombinedOutput()
		require.Error(t, err, value)
		require.Contains(t, string(said), complaint)
	}
}

func TestOnlyAnInstallFoundsTheCluster(t *testing.T) {
	require.Len(t, render(t, "cells=2").jobs, 1)
	require.Empty(t, render(t, "cells=2", "--is-upgrade").jobs)
	require.Empty(t, render(t, "init=false").jobs)
}

func TestEveryGroupIsProtected(t *testing.T) {
	r := render(t, "cells=2,ledger.replicas=5,store.secret=s3,worker.drainSeconds=2000000,worker.storageClass=fast")
	require.Len(t, r.groups, 7)
	require.Len(t, r.services, 11)
	budgets := map[string]map[string]string{}
	for _, budget := range r.budgets {
		require.Equal(t, 1, budget.Spec.MaxUnavailable.IntValue())
		budgets[budget.Name] = budget.Spec.Selector.MatchLabels
	}
	for _, g := range r.groups {
		container := g.pod.Spec.Containers[0]
		role, privileged := container.Args[0], container.SecurityContext.Privileged
		require.Equal(t, g.pod.Labels, budgets[g.name])
		require.Equal(t, role == "worker", privileged != nil && *privileged, g.name)
		require.Equal(t, role == "collector", len(container.EnvFrom) > 0, "only collectors may reach the store")
		require.Equal(t, role == "worker" || role == "ledger", len(g.claims) > 0, g.name)
		if role == "worker" {
			require.Contains(t, container.Args, "--drain-timeout=2000000s")
			require.Greater(t, time.Duration(*g.pod.Spec.TerminationGracePeriodSeconds)*time.Second, 2000000*time.Second)
		}
	}
}
