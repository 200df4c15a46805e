package fleet

// Bucket is the S3-compatible destination of a customer's outbox files. The zero value is none.
type Bucket struct {
	// URL is s3://BUCKET or s3://BUCKET/PREFIX.
	URL             string `json:"url"`
	Endpoint        string `json:"endpoint"`
	Region          string `json:"region,omitempty"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key,omitempty"`
}
