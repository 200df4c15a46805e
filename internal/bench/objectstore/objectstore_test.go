package objectstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestHiddenObjectsAreJoinedIntoOneThatIsReported(t *testing.T) {
	reported := make(chan []byte, 2)
	server := &Server{Directory: t.TempDir(), OnObject: func(key string, content io.Reader) {
		data, _ := io.ReadAll(content)
		reported <- append([]byte(key), data...)
	}}
	listener := httptest.NewServer(server)
	defer listener.Close()
	client, err := minio.NewCore(listener.Listener.Addr().String(), &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Region: "us-east-1"})
	ctx, content := t.Context(), make([]byte, minPartBytes+1000)
	_, readErr := rand.NewChaCha8([32]byte{}).Read(content)
	requireSuccess(t, err, readErr)
	putObject := func(key string, data []byte) error {
		var options minio.PutObjectOptions
		options.SetMatchETagExcept("*")
		_, err := client.PutObject(ctx, "files", key, bytes.NewReader(data), int64(len(data)), "", "", options)
		return err
	}
	requireSuccess(t, putObject(".parts/a", content), putObject(".parts/b", []byte("tail")))

	var listed []string
	for entry := range client.ListObjectsIter(ctx, "files", minio.ListObjectsOptions{Prefix: ".parts/", Recursive: true, MaxKeys: 1}) {
		requireSuccess(t, entry.Err)
		listed = append(listed, entry.Key)
	}
	if !slices.Equal(listed, []string{".parts/a", ".parts/b"}) {
		t.Errorf("the listing is %v, expected both parts", listed)
	}

	uploadID, err := client.NewMultipartUpload(ctx, "files", "scene", minio.PutObjectOptions{UserMetadata: map[string]string{"Sha256": "digest"}})
	first, copyErr := client.CopyObjectPart(ctx, "files", ".parts/a", "files", "scene", uploadID, 1, 10, minPartBytes, nil)
	tail, _, _, getErr := client.GetObject(ctx, "files", ".parts/b", minio.GetObjectOptions{})
	requireSuccess(t, err, copyErr, getErr)
	second, err := client.PutObjectPart(ctx, "files", "scene", uploadID, 2, tail, 4, minio.PutObjectPartOptions{})
	_, completeErr := client.CompleteMultipartUpload(ctx, "files", "scene", uploadID, []minio.CompletePart{first, {PartNumber: 2, ETag: second.ETag}}, minio.PutObjectOptions{})
	info, statErr := client.StatObject(ctx, "files", "scene", minio.StatObjectOptions{})
	requireSuccess(t, err, completeErr, statErr, tail.Close())
	if !bytes.Equal(<-reported, slices.Concat([]byte("files/scene"), content[10:10+minPartBytes], []byte("tail"))) || info.UserMetadata["Sha256"] != "digest" {
		t.Errorf("the reported object is wrong, or its metadata %v", info.UserMetadata)
	}
	if err := putObject("scene", nil); minio.ToErrorResponse(err).Code != errExists.code || len(reported) > 0 {
		t.Errorf("a second object with the key gave %v, expected a failed precondition", err)
	}
	requireSuccess(t, client.RemoveObject(ctx, "files", ".parts/a", minio.RemoveObjectOptions{}), client.RemoveObject(ctx, "files", ".parts/b", minio.RemoveObjectOptions{}))
	if files, err := os.ReadDir(server.Directory); err != nil || len(files) > 0 {
		t.Errorf("the directory has %v (%v), expected no file", files, err)
	}
}
