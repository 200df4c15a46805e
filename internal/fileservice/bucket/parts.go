package bucket

import (
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/minio/minio-go/v7"
)

const (
	// listPageLength keeps a page of a listing below maxResponseBytes.
	listPageLength = 100
	// maxListedCount bounds the memory of a listing. It allows for two files of maxFileBytes.
	maxListedCount = 1 << 15
)

// contentLengthKey has, in a request's context, the length of the object that it reads.
type contentLengthKey struct{}

// PartStore is an inbox.PartStore in a directory of a Bucket.
type PartStore struct {
	Bucket    *Bucket
	Directory string
}

func (p PartStore) getKey(name string) string { return path.Join(p.Bucket.prefix, p.Directory, name) }

func (p PartStore) wrapError(name string, err error) error {
	return p.Bucket.wrapError(path.Join(p.Directory, name), err)
}

// ListParts implements inbox.PartStore.
func (p PartStore) ListParts(ctx context.Context) (map[string]int64, error) {
	lengths, prefix := map[string]int64{}, p.getKey("")+"/"
	for object := range p.Bucket.client.ListObjectsIter(ctx, p.Bucket.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: listPageLength}) {
		if object.Err != nil {
			return nil, p.wrapError("", object.Err)
		}
		if lengths[strings.TrimPrefix(object.Key, prefix)] = object.Size; len(lengths) > maxListedCount {
			return nil, p.wrapError("", fmt.Errorf("the directory has more than %d objects; delete the parts of stored files", maxListedCount))
		}
	}
	return lengths, ctx.Err()
}

// CreatePart implements inbox.PartStore.
func (p PartStore) CreatePart(ctx context.Context, name string, byteCount int64, content io.Reader) error {
	return p.wrapError(name, p.Bucket.uploadSinglePart(ctx, p.getKey(name), content, byteCount, protocol.Digest{}, minio.PutObjectOptions{}))
}

// CopyPart implements inbox.PartStore.
func (p PartStore) CopyPart(ctx context.Context, name string, byteCount int64, output io.Writer) error {
	content, _, _, err := p.Bucket.client.GetObject(context.WithValue(ctx, contentLengthKey{}, byteCount), p.Bucket.name, p.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return p.wrapError(name, err)
	}
	defer content.Close()
	_, err = io.CopyN(output, content, byteCount)
	return p.wrapError(name, err)
}

// RemovePart implements inbox.PartStore.
func (p PartStore) RemovePart(ctx context.Context, name string) error {
	return p.wrapError(name, p.Bucket.client.RemoveObject(ctx, p.Bucket.name, p.getKey(name), minio.RemoveObjectOptions{}))
}
