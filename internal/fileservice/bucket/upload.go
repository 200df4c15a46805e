package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const (
	// S3 allows 10,000 parts.
	minPartBytes        = 5 << 20
	maxPartCount        = 9000
	concurrentPartCount = 4
	maxFileBytes        = 256 << 30
	maxBufferedBytes    = 64 << 20
)

// bufferBudget limits the request bodies that the process holds in memory, for all buckets together.
var bufferBudget = semaphore.NewWeighted(maxBufferedBytes)

// requestBody is buffered if the budget allows, so that the store can verify its MD5 and the request can be repeated.
// Otherwise md5Base64 is empty, and the body is streamed under the protection of TLS or of signed chunks.
type requestBody struct {
	reader    io.Reader
	md5Base64 string
	release   func()
}

func (b requestBody) isBuffered() bool { return b.md5Base64 != "" }

// prepareBody returns the next byteCount bytes of content. It never waits for the budget, which a slow store may hold.
func (b *Bucket) prepareBody(content io.Reader, byteCount int64) (requestBody, error) {
	if b.isUnbuffered && byteCount > 0 || !bufferBudget.TryAcquire(byteCount) {
		return requestBody{reader: io.LimitReader(content, byteCount), release: func() {}}, nil
	}
	buffer, release := make([]byte, byteCount), func() { bufferBudget.Release(byteCount) }
	if _, err := io.ReadFull(content, buffer); err != nil {
		release()
		return requestBody{}, err
	}
	digest := md5.Sum(buffer)
	return requestBody{bytes.NewReader(buffer), base64.StdEncoding.EncodeToString(digest[:]), release}, nil
}

// CreateFile uploads an object. If one exists, the store refuses the request that would replace it, and the error is fs.ErrExist.
func (b *Bucket) CreateFile(ctx context.Context, name string, header protocol.Receipt, content io.Reader) error {
	return b.CreateFileWithOrigin(ctx, name, "", header, content)
}

// formatModificationTime returns "" for an unknown time.
func formatModificationTime(header protocol.Receipt) string {
	if modifiedAt := header.GetModificationTime(); !modifiedAt.IsZero() {
		return fmt.Sprintf("%d.%09d", modifiedAt.Unix(), modifiedAt.Nanosecond())
	}
	return ""
}

// HasModificationTime implements inbox.Destination.
func (b *Bucket) HasModificationTime(ctx context.Context, name string, header protocol.Receipt) (bool, error) {
	info, err := b.client.StatObject(ctx, b.name, b.getKey(name), minio.StatObjectOptions{})
	return info.UserMetadata[modificationTimeKey] == formatModificationTime(header), b.wrapError(name, err)
}

// FindOrigin implements inbox.OriginRecorder.
func (b *Bucket) FindOrigin(ctx context.Context, name string) (origin, transferID string, err error) {
	info, err := b.client.StatObject(ctx, b.name, b.getKey(name), minio.StatObjectOptions{})
	return info.UserMetadata[originKey], info.UserMetadata[transferKey], b.wrapError(name, err)
}

// CreateFileWithOrigin implements inbox.OriginRecorder.
func (b *Bucket) CreateFileWithOrigin(ctx context.Context, name, origin string, header protocol.Receipt, content io.Reader) error {
	if header.Bytes < 0 || header.Bytes > maxFileBytes {
		return b.wrapError(name, fmt.Errorf("the file has %d bytes, expected 0 to %d; receive it into a directory", header.Bytes, int64(maxFileBytes)))
	}
	if header.Bytes <= minPartBytes || b.isSinglePart || b.isUnbuffered && header.Bytes <= maxBufferedBytes {
		return b.wrapError(name, b.uploadSinglePart(ctx, b.getKey(name), content, header.Bytes, header.Digest, buildFileOptions(origin, header)))
	}
	return b.wrapError(name, b.uploadMultipart(ctx, b.getKey(name), buildFileOptions(origin, header), func(key, uploadID string) ([]minio.CompletePart, error) {
		return b.uploadParts(ctx, key, uploadID, content, header.Bytes)
	}))
}

// transferIDPattern keeps a payload's other text out of a request's header.
var transferIDPattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

func buildFileOptions(origin string, header protocol.Receipt) minio.PutObjectOptions {
	options := minio.PutObjectOptions{UserMetadata: map[string]string{digestKey: header.Digest.String(), modificationTimeKey: formatModificationTime(header), originKey: origin}}
	if transferIDPattern.MatchString(header.TransferID) {
		options.UserMetadata[transferKey] = header.TransferID
	}
	maps.DeleteFunc(options.UserMetadata, func(_, value string) bool { return value == "" })
	return options
}

func (b *Bucket) getKey(name string) string { return path.Join(b.prefix, name) }

// uploadSinglePart takes the digest of content, or the zero digest.
func (b *Bucket) uploadSinglePart(ctx context.Context, key string, content io.Reader, fileBytes int64, digest protocol.Digest, options minio.PutObjectOptions) error {
	body, err := b.prepareBody(content, fileBytes)
	if err != nil {
		return err
	}
	defer body.release()
	var sha256Hex string
	if b.isUnbuffered && !b.isSinglePart && !digest.IsZero() {
		sha256Hex = digest.String()
	}
	options.DisableContentSha256 = body.isBuffered() || b.isSinglePart || sha256Hex != ""
	options.SetMatchETagExcept("*")
	_, err = b.client.PutObject(ctx, b.name, key, body.reader, fileBytes, body.md5Base64, sha256Hex, options)
	return err
}

// uploadMultipart sends the precondition with CompleteMultipartUpload, where S3 evaluates it, and where minio.Client.PutObject omits it.
func (b *Bucket) uploadMultipart(ctx context.Context, key string, options minio.PutObjectOptions, addParts func(key, uploadID string) ([]minio.CompletePart, error)) error {
	uploadID, err := b.client.NewMultipartUpload(ctx, b.name, key, options)
	if err != nil {
		return err
	}
	parts, err := addParts(key, uploadID)
	if err == nil {
		var precondition minio.PutObjectOptions
		precondition.SetMatchETagExcept("*")
		_, err = b.client.CompleteMultipartUpload(ctx, b.name, key, uploadID, parts, precondition)
	}
	if err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), dialTimeout)
		defer cancel()
		if err := b.client.AbortMultipartUpload(abortCtx, b.name, key, uploadID); err != nil {
			b.Logger.Warn("an incomplete multipart upload stays until a lifecycle rule of its bucket removes it", "bucket", b.name, "key", key, "error", err)
		}
	}
	return err
}

func (b *Bucket) uploadParts(ctx context.Context, key, uploadID string, content io.Reader, fileBytes int64) (parts []minio.CompletePart, err error) {
	partBytes := max(minPartBytes, fileBytes/maxPartCount)
	parts = make([]minio.CompletePart, (fileBytes+partBytes-1)/partBytes)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPartCount)
	var retrier partRetrier
	for index := 0; index < len(parts) && err == nil; index++ {
		byteCount := min(partBytes, fileBytes-int64(index)*partBytes)
		var body requestBody
		if body, err = b.prepareBody(content, byteCount); err != nil {
			break
		}
		uploadPart := func() (err error) {
			parts[index], err = b.uploadPart(groupCtx, key, uploadID, index+1, body, byteCount)
			return err
		}
		if buffer, isBuffered := body.reader.(*bytes.Reader); isBuffered {
			group.Go(func() error {
				defer body.release()
				return retrier.runRequest(groupCtx, func() error {
					_, _ = buffer.Seek(0, io.SeekStart) // It fails only for a negative offset.
					return uploadPart()
				})
			})
			err = groupCtx.Err()
		} else {
			err = uploadPart()
		}
	}
	return parts, cmp.Or(group.Wait(), err)
}

func (b *Bucket) uploadPart(ctx context.Context, key, uploadID string, number int, body requestBody, byteCount int64) (minio.CompletePart, error) {
	options := minio.PutObjectPartOptions{Md5Base64: body.md5Base64, DisableContentSha256: body.isBuffered()}
	part, err := b.client.PutObjectPart(ctx, b.name, key, uploadID, number, body.reader, byteCount, options)
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}, err
}
