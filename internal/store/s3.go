package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/progress"
)

const (
	// idleConnections is enough that a busy collector does not dial for each read.
	idleConnections = 64
	// unsentBytes bounds what waits in the kernel, so that a body is read about as fast as the store takes it.
	unsentBytes = 64 << 10
	// maxTries gets past the refusals that are normal while S3 scales, in about a second. After that, workers and readers retry.
	maxTries = 4
	// These are for a caller that has no limit of its own.
	dialTimeout, answerTimeout = 30 * time.Second, 10 * time.Minute
)

type s3 struct {
	client *minio.Core
	bucket string
	prefix string
}

// openS3 finds credentials as AWS's own tools do: in the environment, then in ~/.aws, and then, on
// AWS itself, from the machine's role.
func openS3(u *url.URL) (Store, error) {
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("an s3:// URL takes endpoint and region, not %q", name)
		}
	}
	if u.Host == "" || u.User != nil {
		return nil, fmt.Errorf("the store %q must be s3://BUCKET, with any credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", u.Redacted())
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	onAWS, region := !query.Has("endpoint"), cmp.Or(query.Get("region"), configuredRegion())
	if !onAWS {
		region = cmp.Or(region, "us-east-1") // AWS is asked for its bucket's, which other servers may not answer
	} else {
		query.Set("endpoint", "https://s3.amazonaws.com")
		providers = append(providers, &credentials.IAM{})
	}
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("the store's endpoint %q must be http://HOST:PORT or https://HOST:PORT", query.Get("endpoint"))
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = idleConnections, answerTimeout
	transport.DialContext = (&net.Dialer{Timeout: dialTimeout, Control: limitUnsent}).DialContext
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.New(&chain{providers: providers, required: onAWS}),
		Secure:     secure,
		Transport:  transport,
		Region:     region,
		MaxRetries: maxTries,
	})
	if err != nil {
		return nil, fmt.Errorf("the store's endpoint: %w", err)
	}
	return &s3{client: client, bucket: u.Host, prefix: strings.Trim(u.Path, "/")}, nil
}

func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // without it, progress is only coarser
	})
}

func (s *s3) key(folder, name string) string { return path.Join(s.prefix, folder, name) }

// MakeFolder has nothing to do, since a folder is only a prefix. The bucket must exist.
func (*s3) MakeFolder(context.Context, string) error { return nil }

func (s *s3) Put(ctx context.Context, folder, name string, data []byte) error {
	// The server checks a CRC-32C, which costs a small part of what signing the body would.
	sum := minio.ChecksumCRC32C
	whole := bytes.NewReader(data)
	body := struct { // only a body that can seek is sent again
		io.Reader
		io.Seeker
	}{progress.Reader(ctx, whole), whole}
	_, err := s.client.PutObject(ctx, s.bucket, s.key(folder, name), body, int64(len(data)), "", "",
		minio.PutObjectOptions{
			DisableContentSha256: true,
			UserMetadata:         map[string]string{sum.Key(): sum.ChecksumBytes(data).Encoded()},
		})
	return err
}

// Mark has the server copy the anchor, which only a store that has it can do. One listing then shows the rest beside that copy.
func (s *s3) Mark(ctx context.Context, folder, mark, anchor string, marked []string) error {
	copied, err := s.client.CopyObject(ctx, s.bucket, s.key(folder, anchor), s.bucket, s.key(folder, mark), nil, minio.CopySrcOptions{}, minio.PutObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fmt.Errorf("%w, which lacks %s", ErrApart, anchor)
	}
	if err != nil {
		return err
	}
	if copied.ETag == "" { // a copy can fail inside a 200, and the client looks only at the status
		return fmt.Errorf("the store did not finish its copy of %s", anchor)
	}
	progress.Note(ctx)
	found, err := s.Find(ctx, folder, mark[:strings.LastIndex(mark, ".")+1])
	if err != nil {
		return err
	}
	for _, name := range append([]string{mark}, marked...) {
		if !slices.Contains(found, name) {
			return fmt.Errorf("%w, which lacks %s", ErrApart, name)
		}
	}
	return nil
}

func (s *s3) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(into))-1); err != nil {
		return err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, s.key(folder, name), options)
	if refusal := minio.ToErrorResponse(err); refusal.Code == minio.NoSuchKey || refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return Short(0)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	// Only the declared length says that the object is short. A body that breaks off is an outage.
	if info.Size < 0 || info.Size >= int64(len(into)) {
		_, err = io.ReadFull(progress.Reader(ctx, body), into)
		return err
	}
	_, err = io.ReadFull(progress.Reader(ctx, body), into[:info.Size])
	if err != nil {
		return err
	}
	return Short(info.Size)
}

func (s *s3) List(ctx context.Context, folder string, visit func(names []string) error) error {
	return s.list(ctx, folder, "", visit)
}

func (s *s3) Find(ctx context.Context, folder, prefix string) (found []string, err error) {
	err = s.list(ctx, folder, prefix, func(names []string) error {
		found = append(found, names...)
		return nil
	})
	return found, err
}

func (s *s3) list(ctx context.Context, folder, namePrefix string, visit func(names []string) error) error {
	prefix := strings.TrimPrefix(s.key(folder, "")+"/", "/")
	var names []string
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix + namePrefix, MaxKeys: listPage}) {
		if object.Err != nil {
			return object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, prefix))
		if len(names) == listPage {
			if err := visit(names); err != nil {
				return err
			}
			names = nil
		}
	}
	if len(names) == 0 || ctx.Err() != nil { // the iterator ends with no error once ctx has
		return ctx.Err()
	}
	return visit(names)
}

func (s *s3) Delete(ctx context.Context, folder, name string) error {
	return s.client.RemoveObject(ctx, s.bucket, s.key(folder, name), minio.RemoveObjectOptions{})
}
