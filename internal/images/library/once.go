package library

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A call that removes or replaces a record may be retried while its first attempt is held up. That attempt must not undo a later
// pull or build, so the store remembers the keys of such calls.
const donePrefix, doneLasts = "done-", 24 * time.Hour

// once makes a change to a record, unless a call with the same key has been answered. Without a key it always does.
func (s *shelf) once(ctx context.Context, record, key string, change func() error) error {
	if key == "" {
		return change()
	}
	name := fmt.Sprintf("%s%x", donePrefix, sha256.Sum256([]byte(record+" "+key)))
	switch done, err := s.readRecord(ctx, name); {
	case done.GetError() != nil:
		return done.Error
	case done != nil || err != nil:
		return unavailable(err)
	}
	err := change()
	if err != nil && apiv1.ErrorOf(err).Code != apiv1.Error_not_found {
		return err
	}
	done := &nodev1.ImageRecord{Error: apiv1.ErrorOf(err), UntilS: time.Now().Add(doneLasts).Unix()}
	_ = insist(ctx, func() error { return s.writeRecord(ctx, name, done) }) // a full store takes removals, and this one has been made
	return err
}
