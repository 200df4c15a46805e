package link

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// StorageClass says which of its customer's space for received bytes a stream may use.
type StorageClass uint8

// The storage classes.
const (
	StorageDefault StorageClass = iota // the reserve only if the stream is short
	StorageReserve                     // the reserve too, because a reader frees the bytes
	StorageNone                        // only gaps before buffered bytes are filled
)

// StorageClassifier is the part of a Store that divides a customer's space between its streams.
type StorageClassifier interface {
	// GetStorageClass accepts a stream that is not yet committed, for which isOpenedForInbox comes from its Spec.
	GetStorageClass(customer fleet.CustomerID, number uint64, isOpenedForInbox bool) StorageClass
}
