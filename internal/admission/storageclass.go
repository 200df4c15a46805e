package admission

// StorageClass says which of its customer's space for received bytes a stream may use.
type StorageClass uint8

// The storage classes.
const (
	StorageDefault StorageClass = iota // the reserve only if the stream is short
	StorageReserve                     // the reserve too, because a reader frees the bytes
	StorageNone                        // only gaps before buffered bytes are filled
)
