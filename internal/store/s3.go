package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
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

// dial is replaced by tests, whose hosts have no names.
var dial = (&net.Dialer{Timeout: dialTimeout, Control: limitUnsent}).DialContext

// needsHostName has the codes with which CoreWeave's, Tencent's and Alibaba's stores refuse a bucket in the path.
var needsHostName = []string{"PathStyleRequestNotAllowed", "PathStyleDomainForbidden", "SecondLevelDomainForbidden"}

type s3 struct {
	client *minio.Core
	bucket string
	prefix string
	// amazon is set for Amazon's own endpoints.
	amazon bool
	// addressing holds a minio.BucketLookupType.
	addressing atomic.Int32
}

// openS3 takes what its URL lacks from where AWS's own tools do. Credentials come from the environment, then
// from ~/.aws, and then, on AWS itself, from the machine's role.
func openS3(u *url.URL) (Store, error) {
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" && name != "addressing_style" {
			return nil, fmt.Errorf("an s3:// URL takes endpoint, region and addressing_style, not %q", name)
		}
	}
	if u.Host == "" || u.User != nil {
		return nil, fmt.Errorf("the store %q must be s3://BUCKET, with any credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", u.Redacted())
	}
	settings, err := readAWSSettings()
	if err != nil {
		return nil, err
	}
	address := cmp.Or(settings.endpoint, "https://s3.amazonaws.com")
	if query.Has("endpoint") {
		address = query.Get("endpoint")
	}
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("the store's endpoint %q must be http://HOST:PORT or https://HOST:PORT", address)
	}
	s := &s3{bucket: u.Host, prefix: strings.Trim(u.Path, "/"), amazon: s3utils.IsAmazonEndpoint(*endpoint)}
	style := cmp.Or(query.Get("addressing_style"), settings.addressingStyle, "auto")
	addressing, ok := map[string]minio.BucketLookupType{"auto": minio.BucketLookupAuto, "virtual": minio.BucketLookupDNS, "path": minio.BucketLookupPath}[style]
	if !ok {
		return nil, fmt.Errorf("the store's addressing_style %q must be auto, virtual or path", style)
	}
	if net.ParseIP(endpoint.Hostname()) != nil { // an address has no name to put the bucket in
		addressing = minio.BucketLookupPath
	}
	s.addressing.Store(int32(addressing))

	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{Profile: settings.profile}}
	onAWS, region := s.amazon && !query.Has("endpoint"), cmp.Or(query.Get("region"), settings.region)
	if !onAWS {
		region = cmp.Or(region, "us-east-1") // AWS is asked for its bucket's, which other servers may not answer
	} else if mayUseRole() {
		providers = append(providers, &credentials.IAM{})
	}
	secure := endpoint.Scheme == "https"
	transport, err := newTransport(secure, settings.caBundle)
	if err != nil {
		return nil, err
	}
	s.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds:              credentials.New(&chain{providers: providers, required: onAWS}),
		Secure:             secure,
		Transport:          transport,
		Region:             region,
		MaxRetries:         maxTries,
		BucketLookupViaURL: func(url.URL, string) minio.BucketLookupType { return minio.BucketLookupType(s.addressing.Load()) },
	})
	if err != nil {
		return nil, fmt.Errorf("the store's endpoint: %w", err)
	}
	return s, nil
}

func newTransport(secure bool, caBundle string) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = idleConnections, answerTimeout
	transport.DialContext = dial
	if secure && caBundle != "" {
		err = trust(transport.TLSClientConfig, caBundle)
	}
	return transport, err
}

// do makes a call. If the store asks for the bucket in the host's name, it makes that call and all later ones so.
func (s *s3) do(call func() error) error {
	auto := s.addressing.Load() == int32(minio.BucketLookupAuto)
	err := call()
	if auto && slices.Contains(needsHostName, minio.ToErrorResponse(err).Code) {
		s.addressing.Store(int32(minio.BucketLookupDNS))
		return call()
	}
	return err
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
	return s.put(ctx, folder, name, data, minio.PutObjectOptions{})
}

func (s *s3) PutIfAbsent(ctx context.Context, folder, name string, data []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	err := s.put(ctx, folder, name, data, ifAbsent)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.StatusCode == http.StatusPreconditionFailed:
		return nil
	case refusal.StatusCode == http.StatusNotImplemented || refusal.StatusCode == http.StatusBadRequest:
		return s.Put(ctx, folder, name, data)
	}
	return err
}

func (s *s3) put(ctx context.Context, folder, name string, data []byte, options minio.PutObjectOptions) error {
	options.DisableContentSha256 = true
	// The server checks a sum of the body. MD5 is the one that every store takes. Amazon's takes CRC-32C, which costs far less.
	var md5Sum string
	if crc := minio.ChecksumCRC32C; s.amazon {
		options.UserMetadata = map[string]string{crc.Key(): crc.ChecksumBytes(data).Encoded()}
	} else {
		sum := md5.Sum(data)
		md5Sum = base64.StdEncoding.EncodeToString(sum[:])
	}
	return s.do(func() error {
		whole := bytes.NewReader(data)
		body := struct { // only a body that can seek is sent again
			io.Reader
			io.Seeker
		}{progress.Reader(ctx, whole), whole}
		_, err := s.client.PutObject(ctx, s.bucket, s.key(folder, name), body, int64(len(data)), md5Sum, "", options)
		return err
	})
}

// Mark has the server copy the anchor, which only a store that has it can do. One listing then shows the rest beside that copy.
func (s *s3) Mark(ctx context.Context, folder, mark, anchor string, marked []string) error {
	var copied minio.ObjectInfo
	err := s.do(func() (err error) {
		copied, err = s.client.CopyObject(ctx, s.bucket, s.key(folder, anchor), s.bucket, s.key(folder, mark), nil, minio.CopySrcOptions{}, minio.PutObjectOptions{})
		return err
	})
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
	body, info, err := s.open(ctx, folder, name, options)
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

func (s *s3) open(ctx context.Context, folder, name string, options minio.GetObjectOptions) (body io.ReadCloser, info minio.ObjectInfo, err error) {
	err = s.do(func() (err error) {
		body, info, _, err = s.client.GetObject(ctx, s.bucket, s.key(folder, name), options)
		return err
	})
	return body, info, err
}

func (s *s3) List(ctx context.Context, folder string, visit func(names []string) error) error {
	return s.do(func() error { return s.list(ctx, folder, "", visit) })
}

func (s *s3) Find(ctx context.Context, folder, prefix string) (found []string, err error) {
	keep := func(names []string) error {
		found = append(found, names...)
		return nil
	}
	err = s.do(func() error { return s.list(ctx, folder, prefix, keep) })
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
	err := s.do(func() error {
		return s.client.RemoveObject(ctx, s.bucket, s.key(folder, name), minio.RemoveObjectOptions{})
	})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // Google's answer, where Amazon's is 204
		return nil
	}
	return err
}
