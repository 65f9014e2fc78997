package dockerlogin

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachRegistryGetsOnlyItsOwnLogin(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("DOCKER_CONFIG", dir)
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config.json"), []byte(`{
		"auths": {"https://index.docker.io/v1/": {"auth": "aHViOnNlc2FtZQ=="}, "azure.example": {"identitytoken": "refresh"}},
		"credHelpers": {"helped.example": "counting", "broken.example": "missing"}}`), 0o600))
	helper := "#!/bin/sh\necho >>\"$DOCKER_CONFIG/calls\"\necho '{\"Username\": \"robot\", \"Secret\": \"short-lived\"}'\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "docker-credential-counting"), []byte(helper), 0o700))

	var logins Logins
	for range 3 {
		for registry, want := range map[string]string{
			"index.docker.io": "hub:sesame", "azure.example": "<token>:refresh", "helped.example": "robot:short-lived",
			"broken.example": ":", "other.example": ":",
		} {
			auth := logins.Of(registry)
			require.Equal(t, want, auth.GetUsername()+":"+auth.GetPassword(), registry)
			require.Equal(t, auth != nil, auth.GetIfNeeded())
		}
	}
	calls, err := os.ReadFile(filepath.Join(dir, "calls"))
	require.NoError(t, err)
	require.Len(t, calls, 1)
}

func TestAHelperThatHangsIsWaitedForOnceAndCostsNoLogin(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("DOCKER_CONFIG", dir)
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	write := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o700))
	}
	write("config.json", `{"credsStore": "slow"}`)
	write("docker-credential-slow", "#!/bin/sh\nexec cat \"$DOCKER_CONFIG/answer\"\n")
	write("answer", `{"Secret": "first"}`)
	defer func(keep, timeout time.Duration) { keepFor, helperTimeout = keep, timeout }(keepFor, helperTimeout)
	keepFor = 0

	var logins Logins
	password := func() string { return logins.Of("slow.example").GetPassword() }
	require.Equal(t, "first", password())
	require.NoError(t, os.Remove(dir+"/answer"))
	require.NoError(t, syscall.Mkfifo(dir+"/answer", 0o600))
	helperTimeout = 100 * time.Millisecond
	require.Equal(t, "first", password())
	helperTimeout = time.Hour
	require.Equal(t, "first", password(), "the next helper is waiting for its answer")
	write("answer", `{"Secret": "second"}`)
	entry, _ := logins.known.Load("slow.example")
	require.Eventually(t, func() bool {
		known := entry.(*login)
		known.mu.Lock()
		defer known.mu.Unlock()
		return known.auth.Password == "second"
	}, time.Minute, 10*time.Millisecond)
}
