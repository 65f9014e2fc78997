package library

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A page is the names whose records begin with one of these, since the store can list only by prefix.
const pageTokens = "0123456789abcdef"

// List returns a page of the names in the store.
func (l *Library) List(ctx context.Context, req *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	token := cmp.Or(req.PageToken, pageTokens[:1])
	_, later, valid := strings.Cut(pageTokens, token)
	if !valid || len(token) != 1 {
		return nil, sandbox.BadRequest("page_token must be the next_page_token of a list of images")
	}
	records, err := l.shelf.findRecords(ctx, namePrefix+token)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	resp := &apiv1.ListImagesResponse{NextPageToken: later[:min(len(later), 1)]}
	err = each(ctx, records, func(ctx context.Context, name string) error {
		record, err := l.shelf.readRecord(ctx, strings.TrimPrefix(name, recordPrefix))
		if record.GetImage().GetFile() != nil {
			mu.Lock()
			defer mu.Unlock()
			resp.Images = append(resp.Images, listedAs(record, time.Unix(record.UsedS, 0)))
		}
		return err
	})
	if err != nil {
		return nil, unavailable(err)
	}
	built, err := l.shelf.listBuilt(ctx, token)
	resp.Images = append(resp.Images, built...)
	return resp, err
}

func listedAs(record *nodev1.ImageRecord, used time.Time) *apiv1.StoredImage {
	return &apiv1.StoredImage{Name: record.Name, Digest: record.Image.Digest, StoredBytes: record.Image.File.Bytes, UsedUs: used.UnixMicro()}
}

// listBuilt returns a page's built images and tags. Their roots are among those of steps, which have no names.
func (s *shelf) listBuilt(ctx context.Context, token string) (built []*apiv1.StoredImage, _ error) {
	roots, err := s.findRecords(ctx, rootPrefix+sandbox.BuiltRootPrefix+token)
	if err != nil {
		return nil, err
	}
	for i, object := range roots {
		roots[i] = strings.TrimSuffix(strings.TrimPrefix(object, recordPrefix+rootPrefix), path.Ext(object))
	}
	slices.Sort(roots)
	var mu sync.Mutex
	err = each(ctx, slices.Compact(roots), func(ctx context.Context, root string) error {
		record, err := s.firstCopy(ctx, rootPrefix+root, isAny)
		if record.GetName() == "" {
			return err
		}
		until, err := s.keptUntil(ctx, root, record)
		if time.Now().Before(until) {
			mu.Lock()
			defer mu.Unlock()
			built = append(built, listedAs(record, until.Add(-keepFor)))
		}
		return err
	})
	return built, unavailable(err)
}

func (s *shelf) findRecords(ctx context.Context, prefix string) (objects []string, _ error) {
	objects, err := s.find(ctx, recordPrefix+prefix)
	return objects, unavailable(err)
}

// ListSnapshots returns a page of one cell's snapshots.
func (l *Library) ListSnapshots(ctx context.Context, req *nodev1.StoredSnapshotsRequest) (*nodev1.StoredSnapshots, error) {
	prefix := cmp.Or(req.Sandbox, "sb-")
	objects, rootsErr := l.shelf.findRecords(ctx, rootPrefix+prefix)
	tombstones, tombstonesErr := l.shelf.findRecords(ctx, tombstonePrefix+prefix)
	if err := cmp.Or(rootsErr, tombstonesErr); err != nil {
		return nil, err
	}
	rootOf := func(object string) (root, token string) {
		root = strings.TrimSuffix(object[strings.Index(object, prefix):], path.Ext(object))
		return root, images.SnapshotPageToken(root)
	}
	roots := map[string]string{} // by token
	for _, object := range objects {
		root, token := rootOf(object)
		if id, err := sandbox.ParseSnapshot(sandbox.SnapshotOfRoot(root)); err == nil && (req.Cell == nil || id.Cell == *req.Cell) && token > req.PageToken {
			roots[token] = root
		}
	}
	for _, object := range tombstones {
		_, token := rootOf(object)
		delete(roots, token)
	}
	page, tokens := &nodev1.StoredSnapshots{Images: map[string]*nodev1.Image{}}, slices.Sorted(maps.Keys(roots))
	if len(tokens) > images.SnapshotsInPage {
		tokens, page.NextPageToken = tokens[:images.SnapshotsInPage], tokens[images.SnapshotsInPage-1]
	}
	var mu sync.Mutex
	return page, unavailable(l.shelf.inOneLook(ctx, func(s *shelf) error {
		return each(ctx, tokens, func(ctx context.Context, token string) error {
			record, err := s.readCopies(ctx, rootPrefix+roots[token])
			if image := record.GetImage(); image != nil {
				mu.Lock()
				defer mu.Unlock()
				image.File, image.Config = nil, nil
				page.Images[sandbox.SnapshotOfRoot(roots[token])] = image
			}
			return err
		})
	}))
}
