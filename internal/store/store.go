// Package store keeps objects durably, in a directory or in S3.
package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

// listPage is the most names that List passes at once.
const listPage = 1000

// A Store holds objects in folders. A call to a hung filesystem may outlast its context.
// Put and Get call progress.Note as their bytes move.
type Store interface {
	// MakeFolder makes a folder if it is missing. Nothing else ever does, so a store that has
	// vanished fails until it is back, rather than start afresh.
	MakeFolder(ctx context.Context, folder string) error
	// Put returns once the object is durable. Whether or not it fails, readers find all of the old object or all of the new.
	Put(ctx context.Context, folder, name string, data []byte) error
	// PutIfAbsent is Put, but leaves an object that is there, and returns nil then too. Of racing calls, one writes, and a Get tells which.
	// A store that has no conditional write, such as Google's or Alibaba's, takes it as a Put.
	PutIfAbsent(ctx context.Context, folder, name string, data []byte) error
	// Mark writes the object mark, durably. It returns nil only if one and the same store has the mark, the anchor and each of
	// the marked, although its address may lead to several. The marked must share the mark's name up to its last dot.
	Mark(ctx context.Context, folder, mark, anchor string, marked []string) error
	// Get fills into with the object's bytes from an offset on. If the object is missing or
	// ends too soon, the error is a Short.
	Get(ctx context.Context, folder, name string, offset int64, into []byte) error
	// List passes a folder's names to visit, a page at a time, in any order. It may miss one that is written meanwhile.
	List(ctx context.Context, folder string, visit func(names []string) error) error
	// Find returns the names in a folder that have a prefix. A missing folder has none.
	Find(ctx context.Context, folder, prefix string) ([]string, error)
	// Delete removes an object if it exists.
	Delete(ctx context.Context, folder, name string) error
}

// ErrApart is what Mark returns if it has reached a store that lacks one of its objects.
var ErrApart = errors.New("the store's address has led to another store")

// Short is how many of the wanted bytes a store has. A store that has vanished may have none.
type Short int

func (n Short) Error() string { return fmt.Sprintf("the store has only %d of those bytes", int(n)) }

// MayBeDamage reports whether a read failed as it does when the store has those bytes and cannot give them. An outage can
// look the same. A refusal, a lost connection or a request to slow down is never damage.
func MayBeDamage(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.StatusCode == http.StatusInternalServerError || IsIOError(err)
}

// IsIOError is MayBeDamage for what a filesystem says of its disk. A server's error says less, since it stands for any failure.
func IsIOError(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN)
}

// Open takes a directory, a file:// URL or s3://BUCKET/PREFIX?endpoint=http://HOST:PORT&region=R&addressing_style=S,
// in which only the bucket is required. It does not touch the store, which may be down.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, errors.New("the store must be a directory or an s3:// URL")
	}
	if !strings.Contains(location, "://") {
		return directory(location), nil
	}
	u, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the store's URL: %w", err)
	case u.Scheme == "s3":
		return openS3(u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return directory(u.Path), nil
	}
	return nil, fmt.Errorf("the store %q must be a directory, file:///DIRECTORY or s3://BUCKET", u.Redacted())
}
