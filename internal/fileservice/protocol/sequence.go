package protocol

// Sequence is part of the receipts, jobs and listings that release 0.3 stored. Nothing reads it.
type Sequence struct {
	StateID uint64 `cbor:"1,keyasint"`
	Run     uint64 `cbor:"2,keyasint"`
	Index   uint64 `cbor:"3,keyasint"`
}
