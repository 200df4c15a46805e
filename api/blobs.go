package api

// Blob is content in the customer's blob store, or an unfinished upload of it.
type Blob struct {
	SHA256 string `json:"sha256"`
	// SavedBytes is the offset at which an upload continues, or the length of a complete blob.
	SavedBytes int64 `json:"saved_bytes"`
	IsComplete bool  `json:"is_complete"`
}

// BlobUsage describes a customer's blob store.
type BlobUsage struct {
	// UsedBytes includes the blobs that nothing pins any more, until they are collected.
	UsedBytes  uint64 `json:"used_bytes"`
	QuotaBytes uint64 `json:"quota_bytes"`
}

// Image is a manifest or index in the customer's registry.
type Image struct {
	// Reference is REPOSITORY[:TAG]@DIGEST, so it names the same image after its tag has moved.
	Reference string `json:"reference"`
	// SHA256 and Bytes are those of a job that pushes it: the manifest's digest, and the compressed length for one platform.
	SHA256 string `json:"sha256"`
	Bytes  int64  `json:"bytes"`
}
