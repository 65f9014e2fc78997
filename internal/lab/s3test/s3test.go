// Package s3test is a store that a test can slow down or take away.
package s3test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Server has the calls that collectors make, for one bucket in memory.
type Server struct {
	DelayMs atomic.Int64
	Objects sync.Map
	// Away makes it answer 503.
	Away     atomic.Bool
	Requests atomic.Int64
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.Requests.Add(1)
	if s.Away.Load() {
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		return
	}
	time.Sleep(time.Duration(s.DelayMs.Load()) * time.Millisecond)
	_, key, _ := strings.Cut(r.URL.Path, "bucket/")
	_, source, isCopy := strings.Cut(r.Header.Get("X-Amz-Copy-Source"), "bucket/")
	if !isCopy {
		source = key
	}
	data, found := s.Objects.Load(source)
	switch {
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for name := range s.Objects.Range {
			if strings.HasPrefix(name.(string), r.FormValue("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodDelete:
		s.Objects.Delete(key)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && !isCopy:
		if body, err := io.ReadAll(r.Body); err == nil {
			s.Objects.Store(key, body)
		}
	case !found:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case isCopy:
		s.Objects.Store(key, data)
		fmt.Fprint(w, "<CopyObjectResult><ETag>copied</ETag></CopyObjectResult>")
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data.([]byte)))
	}
}
