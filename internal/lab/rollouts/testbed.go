package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/lab/slowstore"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
)

// A testBed is a running cluster as the trainer sees it, on one machine or on many.
type testBed struct {
	config client.Config
	web    *http.Client
	nodes  *cluster.Cluster // nil on a fleet
	// machines has the address of each workers' machine's instruments, and slowStores that of each proxy through which collectors reach the store.
	machines, slowStores []string
	// store is the location of the store, as collectors are given it.
	store string
	// lead is how long before the launch its time is announced.
	lead time.Duration
	// launchAfter is a file that the announcement waits for, or is empty.
	launchAfter string
	// faults returns the workload's faults that were done, once all are over.
	faults func(ctx context.Context, start time.Time) ([]oracle.Fault, error)
}

// reach sets how to call the schedulers. set is empty for a cluster with no credentials.
func (b *testBed) reach(urls []string, set credentials.Set) error {
	b.config, b.web = client.Config{URLs: urls, RetryFor: patience, RetryRefusedFor: patience}, http.DefaultClient
	if set == "" {
		return nil
	}
	monitor, err := credentials.Load(set.RoleDir(credentials.Monitor))
	if err != nil {
		return err
	}
	b.web = &http.Client{Transport: &http.Transport{TLSClientConfig: monitor.MutualTLS()}}
	b.config.CAFile, b.config.Token, err = set.ClientSettings()
	return err
}

// storeReads is how many reads the store has had.
func (b *testBed) storeReads(ctx context.Context) (total int64, _ error) {
	for _, address := range b.slowStores {
		counters, err := read[slowstore.Counters](ctx, address, slowstore.CountersPath)
		if err != nil {
			return 0, err
		}
		total += counters.Reads
	}
	return total, nil
}

// storeBytes is the size of the store's objects.
func (b *testBed) storeBytes(ctx context.Context) (total int64, err error) {
	err = b.eachObject(ctx, func(object minio.ObjectInfo, _ func() error) error {
		total += object.Size
		return nil
	})
	return total, err
}

func (b *testBed) removeFromStore(ctx context.Context, suffix string) error {
	return b.eachObject(ctx, func(object minio.ObjectInfo, remove func() error) error {
		if strings.HasSuffix(object.Key, suffix) {
			return remove()
		}
		return nil
	})
}

func (b *testBed) eachObject(ctx context.Context, visit func(object minio.ObjectInfo, remove func() error) error) error {
	location, endpoint, err := parseStore(b.store)
	if err != nil {
		return err
	}
	s3, err := minio.New(endpoint.Host, &minio.Options{Creds: miniocredentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: "us-east-1"})
	if err != nil {
		return err
	}
	for object := range s3.ListObjectsIter(ctx, location.Host, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(location.Path, "/"), Recursive: true}) {
		if object.Err != nil {
			return object.Err
		}
		if err := visit(object, func() error { return s3.RemoveObject(ctx, location.Host, object.Key, minio.RemoveObjectOptions{}) }); err != nil {
			return err
		}
	}
	return nil
}

func parseStore(store string) (location, endpoint *url.URL, err error) {
	if location, err = url.Parse(store); err == nil {
		endpoint, err = url.Parse(location.Query().Get("endpoint"))
	}
	if err != nil || endpoint.Host == "" {
		return nil, nil, fmt.Errorf("the store %q must be s3://BUCKET?endpoint=http://HOST:PORT", store)
	}
	return location, endpoint, nil
}

// serveSlowStore makes the store as slow as the workload says, at another address.
func serveSlowStore(ctx context.Context, w *oracle.Workload, store, listen string) (address string, _ error) {
	_, endpoint, err := parseStore(store)
	if err != nil {
		return "", err
	}
	return serve(ctx, listen, slowstore.New(endpoint, seconds(w.Store.LeastMs/1000), seconds(w.Store.MostMs/1000)))
}

// serve returns at once, and serves until ctx ends.
func serve(ctx context.Context, listen string, handler http.Handler) (address string, _ error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // it ends with Close
	return listener.Addr().String(), nil
}

// read gets some JSON from one of the instruments.
func read[T any](ctx context.Context, address, path string) (answer T, _ error) {
	status, body, err := fetch(ctx, http.DefaultClient, "", http.MethodGet, "http://"+address+path, "")
	if err != nil {
		return answer, err
	}
	if status != http.StatusOK {
		return answer, fmt.Errorf("%s%s: %d %s", address, path, status, body)
	}
	return answer, json.Unmarshal(body, &answer)
}
