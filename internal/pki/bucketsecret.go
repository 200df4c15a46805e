package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// sealedPrefix starts a SecretAccessKey that is base64 of an AES-256-GCM message. Up to release 0.3, the registry has the plain text.
const sealedPrefix = "passvpn-sealed-1:"

var errBucketKey = errors.New("this gateway's bucket_key does not open the bucket's secret; run `passvpn cluster install-keys`")

// DeriveBucketKey returns the gateways' key for buckets' secrets. It does not reveal deploymentKey.
func DeriveBucketKey(deploymentKey fleet.Key) fleet.Key {
	mac := hmac.New(sha256.New, deploymentKey[:])
	mac.Write([]byte("passvpn bucket key"))
	return fleet.Key(mac.Sum(nil))
}

func newBucketCipher(key fleet.Key) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // Neither call fails with a 32-byte key.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// encodeBucketContext binds a secret to its store, so that a copy of the ciphertext signs no request to another.
func encodeBucketContext(bucket fleet.Bucket) []byte {
	return fmt.Appendf(nil, "%q %q %q", bucket.Endpoint, bucket.URL, bucket.AccessKeyID)
}

// SealBucket encrypts the secret of bucket, if it has one.
func SealBucket(key fleet.Key, bucket fleet.Bucket) fleet.Bucket {
	if bucket.SecretAccessKey != "" {
		ciphertext := newBucketCipher(key).Seal(nil, nil, []byte(bucket.SecretAccessKey), encodeBucketContext(bucket))
		bucket.SecretAccessKey = sealedPrefix + base64.StdEncoding.EncodeToString(ciphertext)
	}
	return bucket
}

// OpenBucket reverses SealBucket. It returns a bucket with a plain secret unchanged.
func OpenBucket(key fleet.Key, bucket fleet.Bucket) (fleet.Bucket, error) {
	encoded, isSealed := strings.CutPrefix(bucket.SecretAccessKey, sealedPrefix)
	if !isSealed {
		return bucket, nil
	}
	ciphertext, _ := base64.StdEncoding.DecodeString(encoded) // An incomplete result fails the authentication.
	secret, err := newBucketCipher(key).Open(nil, nil, ciphertext, encodeBucketContext(bucket))
	if err != nil {
		return fleet.Bucket{}, errBucketKey
	}
	bucket.SecretAccessKey = string(secret)
	return bucket, nil
}
