package pki

import (
	"errors"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBucketSecretOpensOnlyWithItsKeyAndStore(t *testing.T) {
	key := DeriveBucketKey(GeneratePrivateKey())
	for _, secret := range []string{"wJalrXUtnFEMI", sealedPrefix + "AAAA"} {
		plain := fleet.Bucket{URL: "s3://imagery", Endpoint: "https://s3.example.com", AccessKeyID: "id", SecretAccessKey: secret}
		sealed := SealBucket(key, plain)
		if opened, err := OpenBucket(key, sealed); err != nil || opened != plain || strings.Contains(sealed.SecretAccessKey, secret) {
			t.Fatalf("%+v opens as %+v, %v, expected %+v", sealed, opened, err, plain)
		}
		redirected, truncated := sealed, sealed
		redirected.Endpoint, truncated.SecretAccessKey = "https://other.example.com", sealedPrefix+"!"
		for bucket, key := range map[fleet.Bucket]fleet.Key{sealed: {}, redirected: key, truncated: key} {
			if _, err := OpenBucket(key, bucket); !errors.Is(err, errBucketKey) {
				t.Errorf("opening %+v gives %v, expected %v", bucket, err, errBucketKey)
			}
		}
	}
	earlier := fleet.Bucket{SecretAccessKey: "plain"}
	if opened, err := OpenBucket(key, earlier); err != nil || opened != earlier {
		t.Errorf("a secret of release 0.3 opens as %+v, %v", opened, err)
	}
}
