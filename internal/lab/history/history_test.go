package history

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"sync"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

func readAll(t *testing.T, part Part) (records []Record, err error) {
	for bucket := 0; bucket <= Common && err == nil; bucket++ {
		err = part.Read(t.Context(), bucket, func(r Record) { records = append(records, r) })
	}
	return records, err
}

// Random values in every field show a field that the codec leaves out.
func TestEveryFieldIsKept(t *testing.T) {
	for k, blank := range blanks {
		typ := reflect.TypeOf(blank())
		roundTrip := reflect.MakeFunc(reflect.FuncOf([]reflect.Type{typ.Elem()}, []reflect.Type{reflect.TypeFor[bool]()}, false),
			func(args []reflect.Value) []reflect.Value {
				want := blank()
				reflect.ValueOf(want).Elem().Set(args[0])
				var c codec
				c.encode(want)
				require.EqualValues(t, k, c.buf[0])
				require.NoError(t, decodeRecords(c.buf, func(got Record) { require.Equal(t, want, got) }))
				return []reflect.Value{reflect.ValueOf(true)}
			})
		require.NoError(t, quick.Check(roundTrip.Interface(), nil))
	}
}

func writeReads(t *testing.T, goroutines, each int) (dir, path string) {
	dir = t.TempDir()
	w, err := NewWriter(dir, "load")
	require.NoError(t, err)
	var wg sync.WaitGroup
	for g := range goroutines {
		wg.Go(func() {
			for i := range each {
				w.Add(&Read{Key: strconv.Itoa(i % 100), ID: strconv.Itoa(g*each + i)})
			}
		})
	}
	wg.Wait()
	require.NoError(t, w.Close())
	return dir, filepath.Join(dir, w.Name())
}

func TestConcurrentRecordsAreReadHereAndOverHTTP(t *testing.T) {
	path, _ := writeReads(t, 8, 30_000)
	dir, err := OpenDir(path)
	require.NoError(t, err)
	server := httptest.NewServer(dir)
	defer server.Close()
	remote, err := Open(server.URL)
	require.NoError(t, err)
	for _, part := range []Part{dir, remote} {
		records, err := readAll(t, part)
		require.NoError(t, err)
		ids := map[string]bool{}
		for _, record := range records {
			if r, ok := record.(*Read); ok {
				require.False(t, ids[r.ID])
				ids[r.ID] = true
			}
		}
		require.Len(t, ids, 240_000)
	}
	for _, path := range []string{"/", "/-1", "/257", "/../etc/passwd"} {
		resp, err := http.Get(server.URL + path)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusNotFound, resp.StatusCode)
	}
}

// A damaged file must give an error, or lack its closing record.
func TestNoDamageGoesUnnoticed(t *testing.T) {
	dir, path := writeReads(t, 1, 3)
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, good[:i]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			part, err := OpenDir(dir)
			if err != nil {
				continue
			}
			if records, err := readAll(t, part); err == nil {
				require.NotContains(t, records, &Source{Name: filepath.Base(path), Closed: true}, "byte %d", i)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, blank := range blanks {
		var c codec
		c.encode(blank())
		f.Add(c.buf)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = decodeBlocks(bytes.NewReader(data), 0, func(Record) {})
		_ = decodeRecords(data, func(r Record) {
			var once, twice codec
			once.encode(r)
			require.NoError(t, decodeRecords(once.buf, twice.encode))
			require.Equal(t, once.buf, twice.buf)
		})
	})
}

func BenchmarkAddCreate(b *testing.B) {
	w, err := NewWriter(b.TempDir(), "load")
	require.NoError(b, err)
	clock := NewClock(0)
	for i := 0; b.Loop(); i++ {
		now, n := clock.Now(), strconv.Itoa(i)
		w.Add(&Create{Run: "run-1", Key: "a1b2c3-0-" + n, ID: "sb-1-2f-" + n, Worker: "worker-17", Intended: now, Sent: now, Returned: now})
	}
	require.NoError(b, w.Close())
}
