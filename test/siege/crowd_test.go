package siege

import (
	"crypto/tls"
	"flag"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var crowd = flag.Int("crowd", 0, "how many honest clients connect at once; try 9000, with -budget-mib 2048")

// This depends on the machine's speed, so it is run by hand.
func TestACrowdOfHonestClientsIsServed(t *testing.T) {
	if *crowd == 0 {
		t.Skip("it needs -crowd")
	}
	s := start(t)
	var failed atomic.Int64
	var clients sync.WaitGroup
	for range *crowd {
		clients.Go(func() {
			config := s.secrets.TLS.Clone()
			config.CurvePreferences = []tls.CurveID{tls.X25519}
			own := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
			for range 3 {
				if !s.answers(own) {
					failed.Add(1)
				}
				time.Sleep(2 * time.Second)
			}
		})
	}
	clients.Wait()
	t.Logf("peak memory %d MiB", s.peakMiB(t))
	require.Zero(t, failed.Load())
}

func (s *target) answers(client *http.Client) bool {
	request, _ := http.NewRequest("GET", s.URL()+"/v1/fleet?cells_only=true", nil) // the URL is well formed
	request.Header.Set("Authorization", "Bearer "+s.secrets.Token)
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
